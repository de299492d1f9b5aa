package dev.freezeframe.transport.tls;

import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.NodeRole;
import java.security.cert.X509Certificate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/** Maps node identities to certificate subjects of the form {@code CN=node ID,OU=role}. */
public final class CertificateSubjects {
  private static final Pattern SUBJECT = Pattern.compile("CN=([^,]+),OU=([A-Z_]+)");

  private CertificateSubjects() {}

  public static NodeIdentity parseIdentity(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    Matcher matcher = SUBJECT.matcher(subject);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("certificate subject '" + subject + "' is not a node");
    }
    return new NodeIdentity(NodeRole.valueOf(matcher.group(2)), matcher.group(1));
  }

  static X500Principal createSubject(NodeIdentity identity) {
    return new X500Principal("CN=" + identity.nodeId() + ",OU=" + identity.role().name());
  }
}
