package dev.freezeframe.client;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.HashedFile;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import javax.crypto.KeyAgreement;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * Initializes TLS, elliptic curves and JSON on threads of their own. In a short-lived process these
 * take far longer than the request, which would otherwise meet them one after the other.
 */
public final class ClientPreloader {
  private interface Initializer {
    void run() throws GeneralSecurityException;
  }

  private ClientPreloader() {}

  public static void startPreloading() {
    startInitializer(ClientPreloader::initializeTls);
    startInitializer(ClientPreloader::initializeJson);
    startInitializer(ClientPreloader::initializeSignatures);
    startInitializer(ClientPreloader::initializeKeyExchange);
  }

  /** Also prepares for describing thousands of files. */
  public static void startPreloadingForUpload() {
    startInitializer(ClientPreloader::initializeProtobuf);
    startPreloading();
  }

  /** Its logger makes the JDK open every jar, in search of a logging backend. */
  private static void initializeProtobuf() {
    var _ =
        BuildState.newBuilder()
            .putFiles("", HashedFile.getDefaultInstance())
            .build()
            .toByteString();
  }

  private static void startInitializer(Initializer initializer) {
    Thread.ofPlatform()
        .name("client-preloader")
        .daemon()
        .start(
            () -> {
              try {
                initializer.run();
              } catch (GeneralSecurityException _) {
                // The first request meets the same failure and reports it.
              }
            });
  }

  private static void initializeTls() throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, new TrustManager[0], null);
    context.createSSLEngine();
  }

  private static void initializeJson() {
    Json.getMapper().readerFor(RunStatus.class);
    Json.getMapper().writerFor(CommandRequest.class);
    Json.getMapper().writerFor(RunStatus.class);
  }

  private static void initializeSignatures() throws GeneralSecurityException {
    CertificateFactory.getInstance("X.509");
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    Signature.getInstance("SHA256withECDSA").initVerify(generator.generateKeyPair().getPublic());
  }

  private static void initializeKeyExchange() throws GeneralSecurityException {
    KeyPair keyPair = KeyPairGenerator.getInstance("X25519").generateKeyPair();
    KeyAgreement.getInstance("XDH").init(keyPair.getPrivate());
  }
}
