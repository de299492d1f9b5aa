package dev.freezeframe.condition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConditionTest {
  private static final Map<String, String> VARIABLES =
      Map.of(
          "balance",
          "10",
          "ratio",
          "0.5",
          "done",
          "true",
          "state",
          "{\"files\": [\"a.o\", \"b.o\"], \"error\": null}");

  private static final AttemptProbe PROBE =
      new AttemptProbe() {
        @Override
        public String readLog() {
          return "ld: undefined reference\n";
        }

        @Override
        public Map<String, Long> measureOutputs() {
          return Map.of("bin/app", 0L);
        }

        @Override
        public OptionalLong measureMemoryBytes() {
          return OptionalLong.of(5L << 30);
        }
      };

  @Test
  void isFalseOnAnOutputOrMemoryThatDoesNotExist() throws Exception {
    assertThat(
            Condition.compile("outputs['bin/app'] >= 0 || memory >= 0")
                .isSatisfied(
                    "link", 1, OptionalInt.empty(), Duration.ZERO, Map.of(), AttemptProbe.NONE))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "task.startsWith('link/') && attempt == 2",
        "exit_code != 0",
        "elapsed > duration('1m')",
        "variables.balance == 10",
        "variables.balance > 9.5 && variables.ratio < 1",
        "variables.done",
        "variables['balance'] == 10 && size(variables) == 4",
        "variables.exists(name, name == 'ratio') && variables.done",
        "has(variables.done) && !('unknown' in variables)",
        "variables.ratio * 100 == 50",
        "variables.balance / 4.0 == 2.5",
        "variables.balance + variables.ratio > 10",
        "1 - variables.ratio == 0.5",
        "variables.balance / 4 == 2",
        "task.matches('^link/.*')",
        "variables.state.files.exists(file, file == 'b.o')",
        "variables.state.error == null",
        "log.contains('undefined reference') && memory > 4e9",
        "outputs['bin/app'] == 0 && !('map' in outputs)",
        "!has(variables.unknown)",
        "variables.unknown == 1 || attempt == 2"
      })
  void holds(String expression) throws Exception {
    assertThat(evaluateExpression(expression, OptionalInt.of(1))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "attempt == 1",
        "exit_code != 0",
        "exit_code == 0",
        "variables.unknown > 1",
        "variables.state.unknown > 1",
        "variables['unknown'] * 2 > 1",
        "!(variables.unknown > 1)"
      })
  void doesNotHoldWhenFalseOrUndefined(String expression) throws Exception {
    assertThat(evaluateExpression(expression, OptionalInt.empty())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 / (attempt - 2) == 0",
        "variables.balance > 'text'",
        "variables.balance",
        "variables.ratio % 2 == 0",
        "variables.state.files[2] == 'c.o'",
        "task.matches('*' + task)",
        "variables.state.files.size > 1",
        "!has(variables.unknown) && variables.balance.length > 1",
        "{'a': 1}.b == 1",
        "{'a': 1}[task] == 1",
        "int(task) > 0"
      })
  void reportsAnyErrorButAMissingKey(String expression) {
    assertThatThrownBy(() -> evaluateExpression(expression, OptionalInt.empty()))
        .isInstanceOf(ConditionEvaluationException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "elapsed > duration('1d')",
        "elapsed > duration('5')",
        "task.matches('*')",
        "!matches(task, '(')"
      })
  void refusesAnInvalidLiteral(String expression) {
    assertThatThrownBy(() -> Condition.compile(expression))
        .isInstanceOf(InvalidConditionException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "variables.actual != variables.expected",
        "variables.actual > variables.expected && variables.actual > 1 && variables.actual > 1e19",
        "variables.actual - variables.expected == 1",
        "variables.actual == 18446744073709551615u",
        "variables.actual / 2.0 > 9e18",
        "variables.state.count == 1 && size(variables) == 3"
      })
  void comparesUnsignedIntegersExactly(String expression) throws Exception {
    assertThat(evaluateOnLargeIntegers(expression)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "variables.state.hash != 1",
        "variables.state.hashes[0] != variables.state.hashes[1]",
        "1 in variables.state.hashes"
      })
  void reportsTheUseOfAnIntegerBeyond64Bits(String expression) {
    assertThatThrownBy(() -> evaluateOnLargeIntegers(expression))
        .isInstanceOf(ConditionEvaluationException.class)
        .hasMessageContaining("does not fit in 64 bits");
  }

  private static boolean evaluateOnLargeIntegers(String expression) throws Exception {
    Map<String, String> variables =
        Map.of(
            "actual", "18446744073709551615",
            "expected", "18446744073709551614",
            "state",
                "{\"count\": 1, \"hash\": %1$s0, \"hashes\": [%1$s0, %1$s1]}"
                    .formatted(Long.MIN_VALUE));
    return Condition.compile(expression)
        .isSatisfied("link", 1, OptionalInt.empty(), Duration.ZERO, variables, PROBE);
  }

  @Test
  void namesTheCauseOfAnInvalidExpression() {
    assertThatThrownBy(() -> Condition.compile("exitcode == 1"))
        .hasMessageContaining("undeclared reference to 'exitcode'");
    assertThatThrownBy(() -> Condition.compile("attempt + 1")).hasMessageContaining("bool");
    assertThatThrownBy(() -> Condition.compile("attempt =="))
        .isInstanceOf(InvalidConditionException.class);
  }

  @Test
  void parsesOnlyTheVariablesThatTheExpressionNames() throws Exception {
    Map<String, String> variables =
        Map.of("count", "1", "rows", "[" + "[1.5],".repeat(500_000) + "1]");
    Condition condition = Condition.compile("variables.count == 1");
    condition.isSatisfied(
        "link", 1, OptionalInt.empty(), Duration.ZERO, Map.of("count", "1"), PROBE);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(
            condition.isSatisfied("link", 1, OptionalInt.empty(), Duration.ZERO, variables, PROBE))
        .isTrue();
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4 << 20);
  }

  private static boolean evaluateExpression(String expression, OptionalInt exitCode)
      throws InvalidConditionException, ConditionEvaluationException {
    return Condition.compile(expression)
        .isSatisfied("link/app", 2, exitCode, Duration.ofSeconds(90), VARIABLES, PROBE);
  }
}
