package dev.freezeframe.ninja.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.ninja.suite.TestResult.Execution;
import dev.freezeframe.ninja.suite.TestResult.Verdict;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Writes JUnit XML, with Maven Surefire's elements for the failed repetitions of a test. */
final class JunitXmlWriter {
  private static final Pattern ILLEGAL_CHARACTER =
      Pattern.compile("[^\\t\\n\\r\\x{20}-\\x{D7FF}\\x{E000}-\\x{FFFD}\\x{10000}-\\x{10FFFF}]");

  private final XMLStreamWriter xml;

  private JunitXmlWriter(XMLStreamWriter xml) {
    this.xml = xml;
  }

  static void writeReport(Path file, List<TestResult> tests, List<TestResult> buildFailures)
      throws IOException {
    Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    try (Writer output = Files.newBufferedWriter(file, UTF_8)) {
      XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(output);
      JunitXmlWriter writer = new JunitXmlWriter(xml);
      xml.writeStartDocument("UTF-8", "1.0");
      writer.startElement("testsuites");
      writer.writeSuite("tests", tests);
      if (!buildFailures.isEmpty()) {
        writer.writeSuite("build", buildFailures);
      }
      xml.writeEndDocument();
      xml.flush();
    } catch (XMLStreamException e) {
      throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  private void writeSuite(String name, List<TestResult> tests) throws XMLStreamException {
    startElement("testsuite");
    xml.writeAttribute("name", name);
    xml.writeAttribute("tests", Integer.toString(tests.size()));
    writeCount("failures", tests, Verdict.FAILED);
    xml.writeAttribute("errors", "0");
    writeCount("skipped", tests, Verdict.SKIPPED);
    writeTime(tests.stream().mapToDouble(TestResult::sumSeconds).sum());
    for (TestResult test : tests) {
      startElement("testcase");
      xml.writeAttribute("classname", name);
      xml.writeAttribute("name", replaceIllegalCharacters(test.name()));
      writeTime(test.sumSeconds());
      writeExecutions(test);
      xml.writeEndElement();
    }
    xml.writeEndElement();
  }

  private void writeExecutions(TestResult test) throws XMLStreamException {
    Execution last = test.executions().getLast();
    if (last.verdict() != Verdict.PASSED) {
      startElement(last.verdict() == Verdict.FAILED ? "failure" : "skipped");
      xml.writeAttribute("message", replaceIllegalCharacters(last.status()));
      if (last.verdict() == Verdict.FAILED) {
        xml.writeCharacters(replaceIllegalCharacters(last.output()));
      }
      xml.writeEndElement();
    }
    for (Execution earlier : test.executions().subList(0, test.executions().size() - 1)) {
      if (earlier.verdict() == Verdict.FAILED) {
        startElement(test.getVerdict() == Verdict.FLAKY ? "flakyFailure" : "rerunFailure");
        xml.writeAttribute("message", replaceIllegalCharacters(earlier.status()));
        xml.writeAttribute("type", "failure");
        xml.writeStartElement("stackTrace");
        xml.writeCharacters(replaceIllegalCharacters(earlier.output()));
        xml.writeEndElement();
        xml.writeEndElement();
      }
    }
  }

  private void startElement(String name) throws XMLStreamException {
    xml.writeCharacters("\n");
    xml.writeStartElement(name);
  }

  private void writeCount(String attribute, List<TestResult> tests, Verdict verdict)
      throws XMLStreamException {
    long count = tests.stream().filter(test -> test.getVerdict() == verdict).count();
    xml.writeAttribute(attribute, Long.toString(count));
  }

  private void writeTime(double seconds) throws XMLStreamException {
    xml.writeAttribute("time", String.format(Locale.ROOT, "%.2f", seconds));
  }

  private static String replaceIllegalCharacters(String text) {
    return ILLEGAL_CHARACTER.matcher(text).replaceAll("\uFFFD");
  }
}
