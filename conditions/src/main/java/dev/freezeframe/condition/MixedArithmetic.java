package dev.freezeframe.condition;

import com.google.common.primitives.UnsignedLong;
import dev.cel.bundle.CelBuilder;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.types.CelType;
import dev.cel.common.types.SimpleType;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelFunctionOverload;

/**
 * Lets an integer and a double be operands of one operator, which standard CEL refuses. The type of
 * a variable depends on how its task has spelled the number, which the user cannot know.
 */
final class MixedArithmetic {
  private MixedArithmetic() {}

  static CelBuilder addOperators(CelBuilder builder) {
    addOperator(builder, "_+_", "add", Double::sum);
    addOperator(builder, "_-_", "subtract", (left, right) -> left - right);
    addOperator(builder, "_*_", "multiply", (left, right) -> left * right);
    addOperator(builder, "_/_", "divide", (left, right) -> left / right);
    return builder;
  }

  private static void addOperator(
      CelBuilder builder,
      String function,
      String name,
      CelFunctionOverload.Binary<Double, Double> operator) {
    addOverloads(builder, function, name, operator, SimpleType.INT, Long.class);
    addOverloads(builder, function, name, operator, SimpleType.UINT, UnsignedLong.class);
  }

  private static <T extends Number> void addOverloads(
      CelBuilder builder,
      String function,
      String name,
      CelFunctionOverload.Binary<Double, Double> operator,
      CelType integerType,
      Class<T> integerClass) {
    String integerFirst = name + "_" + integerType.name() + "_double";
    String doubleFirst = name + "_double_" + integerType.name();
    builder
        .addFunctionDeclarations(
            CelFunctionDecl.newFunctionDeclaration(
                function,
                CelOverloadDecl.newGlobalOverload(
                    integerFirst, SimpleType.DOUBLE, integerType, SimpleType.DOUBLE),
                CelOverloadDecl.newGlobalOverload(
                    doubleFirst, SimpleType.DOUBLE, SimpleType.DOUBLE, integerType)))
        .addFunctionBindings(
            CelFunctionBinding.from(
                integerFirst,
                integerClass,
                Double.class,
                (left, right) -> operator.apply(left.doubleValue(), right)),
            CelFunctionBinding.from(
                doubleFirst,
                Double.class,
                integerClass,
                (left, right) -> operator.apply(left, right.doubleValue())));
  }
}
