package dev.freezeframe.transport.tls;

import dev.freezeframe.files.ConfigFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;

/** Reads and writes certificates and EC private keys as PEM files. */
public final class PemFiles {
  private PemFiles() {}

  public static X509Certificate readCertificate(Path file) throws IOException {
    try {
      return parseCertificate(Files.readAllBytes(file));
    } catch (CertificateException e) {
      throw new IOException(file + " is not an X.509 certificate", e);
    }
  }

  /** Parses a certificate in PEM or DER encoding. */
  public static X509Certificate parseCertificate(byte[] encoded) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }

  public static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
    try {
      ConfigFiles.writePublicFile(file, encodePem("CERTIFICATE", certificate.getEncoded()));
    } catch (CertificateException e) {
      throw new IOException("cannot encode the certificate for " + file, e);
    }
  }

  static PrivateKey readPrivateKey(Path file) throws IOException {
    String base64 = Files.readString(file).replaceAll("-----[A-Z ]+-----", "");
    try {
      return KeyPairs.parsePrivateKey(Base64.getMimeDecoder().decode(base64));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not an EC private key in PKCS #8 format", e);
    }
  }

  static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    ConfigFiles.writePrivateFile(file, encodePem("PRIVATE KEY", key.getEncoded()));
  }

  private static String encodePem(String label, byte[] der) {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
  }
}
