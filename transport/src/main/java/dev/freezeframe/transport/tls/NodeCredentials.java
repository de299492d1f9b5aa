package dev.freezeframe.transport.tls;

import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.NodeDirectory;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;

/** A node's private key and certificate, and the certificate of the authority that it trusts. */
public record NodeCredentials(
    PrivateKey privateKey, X509Certificate certificate, X509Certificate authorityCertificate) {
  public static NodeCredentials load(NodeDirectory directory) throws IOException {
    return new NodeCredentials(
        PemFiles.readPrivateKey(directory.getKeyFile()),
        PemFiles.readCertificate(directory.getCertificateFile()),
        PemFiles.readCertificate(directory.getAuthorityCertificateFile()));
  }

  public void save(NodeDirectory directory) throws IOException {
    PemFiles.writePrivateKey(directory.getKeyFile(), privateKey);
    PemFiles.writeCertificate(directory.getCertificateFile(), certificate);
    PemFiles.writeCertificate(directory.getAuthorityCertificateFile(), authorityCertificate);
  }

  public NodeIdentity getIdentity() {
    return CertificateSubjects.parseIdentity(certificate);
  }

  /** Returns an in-memory key store for a coordinator's HTTPS server. */
  public KeyStore toKeyStore(char[] keyPassword) throws IOException {
    try {
      KeyStore keyStore = KeyStore.getInstance("PKCS12");
      keyStore.load(null, null);
      keyStore.setKeyEntry("node", privateKey, keyPassword, new Certificate[] {certificate});
      return keyStore;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a key store for " + getIdentity().nodeId(), e);
    }
  }

  /** Omits the private key. */
  @Override
  public String toString() {
    return "NodeCredentials[" + certificate.getSubjectX500Principal() + "]";
  }
}
