package dev.freezeframe.dap;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.eclipse.lsp4j.debug.SetVariableArguments;
import org.eclipse.lsp4j.debug.SetVariableResponse;
import org.eclipse.lsp4j.debug.Variable;
import org.eclipse.lsp4j.debug.VariablesResponse;
import org.jspecify.annotations.Nullable;

/** The expandable values of the current stop. Their children are read on demand. Thread-safe. */
final class VariableReferences {
  private record Container(
      Supplier<List<Variable>> listChildren, BiConsumer<String, String> setChild) {}

  private final Map<Integer, Container> containers = new ConcurrentHashMap<>();

  /** Never reset, so that a reference from an earlier stop cannot name a new value. */
  private final AtomicInteger lastReference = new AtomicInteger();

  static Variable createLeaf(String name, @Nullable Object value) {
    Variable variable = new Variable();
    variable.setName(name);
    variable.setValue(Objects.toString(value, "-"));
    return variable;
  }

  static IllegalArgumentException createReadOnlyError(String name) {
    return new IllegalArgumentException(
        name + " is read-only; only the command and the environment can be changed");
  }

  Variable createParent(String name, String summary, Supplier<List<Variable>> listChildren) {
    Variable variable = createLeaf(name, summary);
    variable.setVariablesReference(registerReference(listChildren));
    return variable;
  }

  int registerReference(Supplier<List<Variable>> listChildren) {
    return registerReference(
        listChildren,
        (name, _) -> {
          throw createReadOnlyError(name);
        });
  }

  int registerReference(
      Supplier<List<Variable>> listChildren, BiConsumer<String, String> setChild) {
    int reference = lastReference.incrementAndGet();
    containers.put(reference, new Container(listChildren, setChild));
    return reference;
  }

  void clearReferences() {
    containers.clear();
  }

  VariablesResponse listVariables(int reference) {
    VariablesResponse response = new VariablesResponse();
    response.setVariables(getContainer(reference).listChildren().get().toArray(Variable[]::new));
    return response;
  }

  SetVariableResponse setVariable(SetVariableArguments arguments) {
    getContainer(arguments.getVariablesReference())
        .setChild()
        .accept(arguments.getName(), arguments.getValue());
    SetVariableResponse response = new SetVariableResponse();
    response.setValue(arguments.getValue());
    return response;
  }

  private Container getContainer(int reference) {
    Container container = containers.get(reference);
    if (container == null) {
      throw new IllegalArgumentException(
          "variables reference " + reference + " is not from the current stop");
    }
    return container;
  }
}
