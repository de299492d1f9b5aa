package dev.freezeframe.condition;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.NullValue;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelErrorCode;
import dev.cel.common.CelException;
import dev.cel.common.CelOptions;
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
import java.time.Duration;
import java.util.AbstractMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A compiled boolean expression over the state of one attempt. Thread-safe. */
public final class Condition {
  private static final int MAX_EXPRESSION_LENGTH = 4096;
  private static final int MAX_ITERATIONS = 100_000;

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
  private final boolean usesVariables;

  private Condition(CelRuntime.Program program, boolean usesVariables) {
    this.program = program;
    this.usesVariables = usesVariables;
  }

  public static Condition compile(String expression) throws InvalidConditionException {
    try {
      CelAbstractSyntaxTree tree = CEL.compile(expression, "condition").getAst();
      return new Condition(
          CEL.createProgram(LITERAL_VALIDATOR.validate(tree).getAst()),
          expression.contains("variables"));
    } catch (CelException e) {
      throw new InvalidConditionException(e);
    }
  }

  /**
   * Returns whether the condition holds. It does not if its result depends on a variable that has
   * not been published, or on the exit code of a command that has not ended.
   *
   * @param variables JSON texts by name
   */
  public boolean isSatisfied(
      String task,
      int attempt,
      OptionalInt exitCode,
      Duration elapsed,
      Map<String, String> variables)
      throws ConditionEvaluationException {
    Map<String, Object> values = new HashMap<>();
    values.put("task", task);
    values.put("attempt", (long) attempt);
    values.put("elapsed", elapsed);
    exitCode.ifPresent(code -> values.put("exit_code", (long) code));
    Set<Object> absentKeys = new HashSet<>();
    if (usesVariables) {
      values.put("variables", new JsonValues(absentKeys).parseVariables(variables));
    }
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

  /** Published values, which record the keys that an evaluation has not found in them. */
  private static final class PublishedMap extends AbstractMap<String, Object> {
    private final Map<String, Object> values;
    private final Set<Object> absentKeys;

    PublishedMap(Map<String, Object> values, Set<Object> absentKeys) {
      this.values = values;
      this.absentKeys = absentKeys;
    }

    @Override
    public boolean containsKey(Object key) {
      return get(key) != null;
    }

    @Override
    public @Nullable Object get(Object key) {
      Object value = values.get(key);
      if (value == null) {
        absentKeys.add(key);
      }
      return value;
    }

    @Override
    public Set<Entry<String, Object>> entrySet() {
      return values.entrySet();
    }
  }

  /** A class of its own, so that Jackson is loaded only by conditions that need it. */
  private record JsonValues(Set<Object> absentKeys) {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    Map<String, Object> parseVariables(Map<String, String> variables) {
      Map<String, Object> values = new HashMap<>();
      variables.forEach((name, text) -> values.put(name, parseValue(text)));
      return new PublishedMap(values, absentKeys);
    }

    private Object parseValue(String text) {
      try {
        return convertNode(MAPPER.readTree(text));
      } catch (JsonProcessingException _) {
        return text;
      }
    }

    private Object convertNode(JsonNode node) {
      return switch (node.getNodeType()) {
        case BOOLEAN -> node.booleanValue();
        case STRING -> node.textValue();
        case NUMBER ->
            node.isIntegralNumber() && node.canConvertToLong()
                ? (Object) node.longValue()
                : (Object) node.doubleValue();
        case ARRAY -> node.valueStream().map(this::convertNode).toList();
        case OBJECT ->
            new PublishedMap(
                node.propertyStream()
                    .collect(
                        Collectors.toMap(
                            Map.Entry::getKey, property -> convertNode(property.getValue()))),
                absentKeys);
        case NULL, MISSING, BINARY, POJO -> NullValue.NULL_VALUE;
      };
    }
  }
}
