package dev.freezeframe.cli.node;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a coordinator's {@code HOST[:PORT]}, without resolving the host. */
final class CoordinatorAddressConverter implements ITypeConverter<InetSocketAddress> {
  private static final int DEFAULT_PORT = 7400;
  private static final Pattern FORMAT =
      Pattern.compile("(?:([\\w.-]+)|\\[([\\p{XDigit}:.]+)])(?::(\\d{1,5}))?");

  @Override
  public InetSocketAddress convert(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException("'" + text + "' is not HOST, HOST:PORT or [IPV6]:PORT");
    }
    return InetSocketAddress.createUnresolved(
        matcher.group(1) != null ? matcher.group(1) : matcher.group(2),
        matcher.group(3) != null ? Integer.parseInt(matcher.group(3)) : DEFAULT_PORT);
  }
}
