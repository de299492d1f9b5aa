package dev.freezeframe.condition;

import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelErrorCode;
import dev.cel.common.CelException;
import dev.cel.common.CelOptions;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelReference;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.MapType;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelUnknownSet;
import dev.cel.validator.CelValidator;
import dev.cel.validator.CelValidatorFactory;
import dev.cel.validator.validators.DurationLiteralValidator;
import dev.cel.validator.validators.RegexLiteralValidator;
import dev.cel.validator.validators.TimestampLiteralValidator;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/** A compiled boolean expression over the state of one attempt. Thread-safe. */
public final class Condition {
  private static final int MAX_EXPRESSION_LENGTH = 4096;
  private static final int MAX_ITERATIONS = 100_000;

  /** Parsed JSON takes many times the memory of its text, so large evaluations take turns. */
  private static final int MAX_PARSED_LENGTH = 8 << 20;

  private static final int SMALL_TEXT_LENGTH = 16 << 10;
  private static final Semaphore PARSED_LENGTH_PERMITS = new Semaphore(MAX_PARSED_LENGTH, true);

  private static final Cel CEL =
      MixedArithmetic.addOperators(CelFactory.standardCelBuilder())
          .setOptions(
              CelOptions.current()
                  .enableHeterogeneousNumericComparisons(true)
                  .maxExpressionCodePointSize(MAX_EXPRESSION_LENGTH)
                  .comprehensionMaxIterations(MAX_ITERATIONS)
                  .build())
          .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
          .addVar("task", SimpleType.STRING)
          .addVar("attempt", SimpleType.INT)
          .addVar("exit_code", SimpleType.INT)
          .addVar("elapsed", SimpleType.DURATION)
          .addVar("variables", MapType.create(SimpleType.STRING, SimpleType.DYN))
          .addVar("log", SimpleType.STRING)
          .addVar("outputs", MapType.create(SimpleType.STRING, SimpleType.INT))
          .addVar("memory", SimpleType.INT)
          .addVar("signal", SimpleType.STRING)
          .addVar("program", SimpleType.STRING)
          .setResultType(SimpleType.BOOL)
          .build();

  private static final CelValidator LITERAL_VALIDATOR =
      CelValidatorFactory.standardCelValidatorBuilder(CEL)
          .addAstValidators(
              DurationLiteralValidator.INSTANCE,
              RegexLiteralValidator.INSTANCE,
              TimestampLiteralValidator.INSTANCE)
          .build();

  private final CelRuntime.Program program;

  /** The variables that the expression names, or nothing if it may read any. */
  private final Optional<Set<String>> variableNames;

  /** Only those of the expression are read from an {@link AttemptProbe}. */
  private final Set<String> identifiers;

  private Condition(CelRuntime.Program program, CelAbstractSyntaxTree tree) {
    this.program = program;
    variableNames = findVariableNames(tree);
    identifiers =
        tree.getReferenceMap().values().stream()
            .map(CelReference::name)
            .collect(Collectors.toSet());
  }

  public static Condition compile(String expression) throws InvalidConditionException {
    try {
      CelAbstractSyntaxTree tree = CEL.compile(expression, "condition").getAst();
      return new Condition(CEL.createProgram(LITERAL_VALIDATOR.validate(tree).getAst()), tree);
    } catch (CelException e) {
      throw new InvalidConditionException(e);
    }
  }

  private static Optional<Set<String>> findVariableNames(CelAbstractSyntaxTree tree) {
    Set<String> names = new HashSet<>();
    for (CelNavigableExpr node : CelNavigableAst.fromAst(tree).getRoot().allNodes().toList()) {
      if (node.getKind() == Kind.IDENT && node.expr().ident().name().endsWith("variables")) {
        Optional<CelNavigableExpr> select =
            node.parent().filter(parent -> parent.getKind() == Kind.SELECT);
        if (select.isEmpty()) {
          return Optional.empty();
        }
        names.add(select.get().expr().select().field());
      }
    }
    return Optional.of(names);
  }

  /**
   * Returns whether the condition holds. It does not if its result depends on a variable that has
   * not been published, on an output or memory that does not exist, or on the exit code of a
   * command that has not ended.
   *
   * @param variables JSON texts by name
   */
  public boolean isSatisfied(
      String task,
      int attempt,
      OptionalInt exitCode,
      Duration elapsed,
      Map<String, String> variables,
      AttemptProbe probe)
      throws ConditionEvaluationException {
    Map<String, Object> values = new HashMap<>();
    values.put("task", task);
    values.put("attempt", (long) attempt);
    values.put("elapsed", elapsed);
    exitCode.ifPresent(code -> values.put("exit_code", (long) code));
    Map<String, String> texts = variableNames.isPresent() ? new HashMap<>() : variables;
    for (String name : variableNames.orElse(Set.of())) {
      texts.computeIfAbsent(name, variables::get);
    }
    long textLength = 0;
    for (Map.Entry<String, String> text : texts.entrySet()) {
      textLength += text.getKey().length() + text.getValue().length();
    }
    int permitCount =
        textLength < SMALL_TEXT_LENGTH ? 0 : (int) Math.min(textLength, MAX_PARSED_LENGTH);
    if (permitCount > 0) {
      PARSED_LENGTH_PERMITS.acquireUninterruptibly(permitCount);
    }
    try {
      Set<Object> absentKeys = new HashSet<>();
      if (!variableNames.equals(Optional.of(Set.of()))) {
        values.put("variables", new JsonValues(absentKeys).parseVariables(texts));
      }
      readProbe(probe, values, absentKeys);
      return evaluateProgram(values, absentKeys);
    } catch (IOException e) {
      throw new ConditionEvaluationException("cannot read the task's files: " + e, e);
    } finally {
      PARSED_LENGTH_PERMITS.release(permitCount);
    }
  }

  private void readProbe(AttemptProbe probe, Map<String, Object> values, Set<Object> absentKeys)
      throws IOException, ConditionEvaluationException {
    probe.findSignal().ifPresent(name -> values.put("signal", name));
    probe.findProgram().ifPresent(name -> values.put("program", name));
    if (identifiers.contains("log")) {
      values.put("log", probe.readLog());
    }
    if (identifiers.contains("outputs")) {
      Map<String, String> sizeTexts = new HashMap<>();
      probe
          .measureOutputs()
          .forEach((path, sizeBytes) -> sizeTexts.put(path, sizeBytes.toString()));
      values.put("outputs", new JsonValues(absentKeys).parseVariables(sizeTexts));
    }
    if (identifiers.contains("memory")) {
      probe.measureMemoryBytes().ifPresent(bytes -> values.put("memory", bytes));
    }
  }

  private boolean evaluateProgram(Map<String, Object> values, Set<Object> absentKeys)
      throws ConditionEvaluationException {
    try {
      return switch (program.eval(values)) {
        case Boolean result -> result;
        case CelUnknownSet _ -> false;
        case Object result ->
            throw new ConditionEvaluationException(
                "the result is " + result + ", not true or false", null);
      };
    } catch (CelEvaluationException e) {
      // The same code stands for a field of a list or string, and for a key of a literal map.
      if (e.getErrorCode() == CelErrorCode.ATTRIBUTE_NOT_FOUND
          && absentKeys.stream().anyMatch(key -> namesKey(String.valueOf(e.getMessage()), key))) {
        return false;
      }
      throw new ConditionEvaluationException(e.getMessage(), e);
    }
  }

  private static boolean namesKey(String message, Object key) {
    return message.contains("key '" + key + "'") || message.endsWith(": " + key);
  }
}
