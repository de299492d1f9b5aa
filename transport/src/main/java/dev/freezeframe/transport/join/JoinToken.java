package dev.freezeframe.transport.join;

import static java.util.stream.Collectors.joining;

import dev.freezeframe.files.ConfigFiles;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.KeyPairs;
import dev.freezeframe.transport.tls.NodeCredentials;
import dev.freezeframe.transport.tls.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateEncodingException;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The secret that lets a worker join: credentials with the role {@link NodeRole#JOIN_TOKEN}, on one
 * line. Joining is therefore an ordinary call over mutual TLS. The node port needs no anonymous
 * mode, and the worker verifies the coordinator against the authority in the token.
 */
public record JoinToken(NodeCredentials credentials) {
  private static final String PREFIX = "ffjoin1.";
  private static final Pattern FORMAT =
      Pattern.compile(Pattern.quote(PREFIX) + "([\\w-]+)\\.([\\w-]+)\\.([\\w-]+)");

  public static JoinToken issueToken(CertificateAuthority authority) {
    NodeIdentity identity = new NodeIdentity(NodeRole.JOIN_TOKEN, UUID.randomUUID().toString());
    return new JoinToken(authority.issueCredentials(identity, List.of()));
  }

  public static JoinToken load(Path file) throws IOException {
    Matcher matcher = FORMAT.matcher(Files.readString(file));
    if (!matcher.find()) {
      throw new IOException(file + " does not contain a join token, which starts with " + PREFIX);
    }
    Base64.Decoder decoder = Base64.getUrlDecoder();
    try {
      return new JoinToken(
          new NodeCredentials(
              KeyPairs.parsePrivateKey(decoder.decode(matcher.group(1))),
              PemFiles.parseCertificate(decoder.decode(matcher.group(2))),
              PemFiles.parseCertificate(decoder.decode(matcher.group(3)))));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException("the join token in " + file + " is truncated or corrupt", e);
    }
  }

  public void save(Path file) throws IOException {
    try {
      String line =
          Stream.of(
                  credentials.privateKey().getEncoded(),
                  credentials.certificate().getEncoded(),
                  credentials.authorityCertificate().getEncoded())
              .map(Base64.getUrlEncoder().withoutPadding()::encodeToString)
              .collect(joining(".", PREFIX, "\n"));
      ConfigFiles.writePrivateFile(file, line);
    } catch (CertificateEncodingException e) {
      throw new IOException("cannot encode the join token for " + file, e);
    }
  }

  /** Returns the ID, which is not secret, by which coordinators accept this token. */
  public String getId() {
    return credentials.getIdentity().nodeId();
  }
}
