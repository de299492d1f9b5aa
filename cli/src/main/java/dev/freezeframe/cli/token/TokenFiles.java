package dev.freezeframe.cli.token;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.TokenClient;
import dev.freezeframe.files.ConfigFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The two files that {@code token create --output} writes.
 *
 * @param own the configuration of the administrator who creates the token
 */
record TokenFiles(Path configFile, ClientConfig own) {
  Path getCertificateFile() {
    return configFile.resolveSibling(
        String.valueOf(configFile.getFileName()).replaceFirst("\\.json$", "") + "-ca.pem");
  }

  /** Throws unless writing loses nothing but a token of {@code user} or an invalid one. */
  void checkReplaceable(String user) throws IOException {
    if (hasContent(configFile) && !holdsObsoleteToken(user)) {
      throw CommandException.forInvalidInput(
          "%s exists and is not the configuration of user \"%s\" for this cluster; choose another --output"
              .formatted(configFile, user));
    }
    if (hasContent(getCertificateFile()) && !isOwnCertificate(getCertificateFile())) {
      throw CommandException.forInvalidInput(
          getCertificateFile()
              + " exists and is not this cluster's certificate; choose another --output");
    }
  }

  void writeFiles(String token) throws IOException {
    ConfigFiles.writePublicFile(getCertificateFile(), Files.readString(own.caCertificate()));
    // With a relative path, the two files work on any machine.
    ConfigFiles.writePrivateFile(
        configFile,
        new ClientConfig(own.endpoints(), token, getCertificateFile().getFileName()).toJson());
  }

  private boolean holdsObsoleteToken(String user) throws IOException {
    ClientConfig existing;
    try {
      existing = ClientConfig.load(configFile);
    } catch (IOException _) {
      return false;
    }
    // The token of another cluster is never sent to this one.
    if (!isOwnCertificate(existing.caCertificate())) {
      return false;
    }
    try (FreezeframeClient client =
        FreezeframeClient.connect(existing.withEndpoints(own.endpoints()))) {
      return new TokenClient(client.getConnection()).getOwnToken().name().equals(user);
    } catch (ClientException e) {
      if (e.getError().hasCode(ErrorCode.UNAUTHENTICATED)) {
        return true;
      }
      throw e;
    }
  }

  private boolean isOwnCertificate(Path file) throws IOException {
    return Files.isRegularFile(file) && Files.mismatch(file, own.caCertificate()) < 0;
  }

  private static boolean hasContent(Path file) throws IOException {
    return Files.exists(file, NOFOLLOW_LINKS)
        && !(Files.isRegularFile(file, NOFOLLOW_LINKS) && Files.size(file) == 0);
  }
}
