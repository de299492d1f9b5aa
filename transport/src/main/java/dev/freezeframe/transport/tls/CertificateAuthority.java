package dev.freezeframe.transport.tls;

import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.NodeDirectory;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Signs node certificates. It is the only user of BouncyCastle, and workers never load it. */
public final class CertificateAuthority {
  /** A node whose clock has jumped back, or has been reset, still accepts the certificates. */
  private static final Instant VALIDITY_START = Instant.EPOCH;

  private static final Duration VALIDITY = Duration.ofDays(20 * 365);

  /**
   * A name in every certificate that never resolves. Given no DNS name, HTTPS clients match the
   * host against the common name, which a joining worker chooses.
   */
  private static final String RESERVED_HOST = "node.freezeframe.invalid";

  private final PrivateKey privateKey;
  private final X509Certificate certificate;

  private CertificateAuthority(PrivateKey privateKey, X509Certificate certificate) {
    this.privateKey = privateKey;
    this.certificate = certificate;
  }

  /** Creates an authority with a new key. */
  public static CertificateAuthority create(String clusterId) {
    KeyPair keyPair = KeyPairs.generateKeyPair();
    X500Principal name = new X500Principal("CN=Freezeframe cluster " + clusterId);
    try {
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keyPair.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new CertificateAuthority(
          keyPair.getPrivate(), signCertificate(builder, keyPair.getPrivate()));
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot create the authority of cluster " + clusterId, e);
    }
  }

  public static CertificateAuthority load(NodeDirectory directory) throws IOException {
    return new CertificateAuthority(
        PemFiles.readPrivateKey(directory.getAuthorityKeyFile()),
        PemFiles.readCertificate(directory.getAuthorityCertificateFile()));
  }

  public void save(NodeDirectory directory) throws IOException {
    PemFiles.writePrivateKey(directory.getAuthorityKeyFile(), privateKey);
    PemFiles.writeCertificate(directory.getAuthorityCertificateFile(), certificate);
  }

  public X509Certificate getCertificate() {
    return certificate;
  }

  /** Generates a key and certifies it as in {@link #issueCertificate}. */
  public NodeCredentials issueCredentials(NodeIdentity identity, List<String> httpsHosts) {
    KeyPair keyPair = KeyPairs.generateKeyPair();
    return new NodeCredentials(
        keyPair.getPrivate(),
        issueCertificate(identity, keyPair.getPublic(), httpsHosts),
        certificate);
  }

  /** Certifies a key for an identity, and for HTTPS under the given names and IP addresses. */
  public X509Certificate issueCertificate(
      NodeIdentity identity, PublicKey publicKey, List<String> httpsHosts) {
    X500Principal subject = CertificateSubjects.createSubject(identity);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    try {
      X509v3CertificateBuilder builder =
          createBuilder(certificate.getSubjectX500Principal(), subject, publicKey)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, createHostNames(httpsHosts))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      return signCertificate(builder, privateKey);
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue a certificate for " + identity.nodeId(), e);
    }
  }

  private static GeneralNames createHostNames(List<String> hosts) {
    return new GeneralNames(
        Stream.concat(hosts.stream(), Stream.of(RESERVED_HOST))
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey publicKey)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(VALIDITY_START),
            Date.from(now.plus(VALIDITY)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }
}
