package wulan.script.compiler;

import java.lang.classfile.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.script.syntax.CompileException;

/** The local variables and temporary slots of one method. */
final class Scope {
  /** Bounds the stack frames, and the memory that computing the stack maps takes. */
  private static final int MAX_SLOT_COUNT = 600;

  /**
   * A local variable.
   *
   * @param type the declared type, or the primitive type of a {@code def} that is never assigned
   */
  record Variable(String name, Class<?> type, boolean isDynamic, boolean isCaptured, int slot) {}

  /** Whether the variables of the context, such as {@code doc}, are visible. */
  final boolean seesContext;

  private final Emitter emitter;
  private final List<Variable> variables = new ArrayList<>();
  private int slotCount;

  Scope(Emitter emitter, int reservedSlotCount, boolean seesContext) {
    this.emitter = emitter;
    this.slotCount = reservedSlotCount;
    this.seesContext = seesContext;
  }

  /** Runs {@code body}, and then removes the variables that it has declared. */
  void runNested(Runnable body) {
    int oldVariableCount = variables.size();
    int oldSlotCount = slotCount;
    body.run();
    variables.subList(oldVariableCount, variables.size()).clear();
    slotCount = oldSlotCount;
  }

  Variable declareVariable(
      int offset, String name, Class<?> type, boolean isDynamic, boolean isCaptured) {
    if (findVariable(name) != null) {
      throw new CompileException(offset, "the variable [" + name + "] is already defined");
    }
    variables.add(new Variable(name, type, isDynamic, isCaptured, allocateSlot(offset, type)));
    return variables.getLast();
  }

  private int allocateSlot(int offset, Class<?> type) {
    int slot = slotCount;
    slotCount += TypeKind.from(type).slotSize();
    if (slotCount > MAX_SLOT_COUNT) {
      throw new CompileException(
          offset, "a function can have at most " + MAX_SLOT_COUNT / 2 + " variables in scope");
    }
    return slot;
  }

  @Nullable Variable findVariable(String name) {
    return variables.stream()
        .filter(variable -> variable.name().equals(name))
        .findAny()
        .orElse(null);
  }

  List<Variable> listVariables() {
    return List.copyOf(variables);
  }

  Code readVariable(Variable variable) {
    return emitter
        .readLocal(Types.eraseType(variable.type()), variable.isDynamic(), variable.slot())
        .withElementsOf(variable.type());
  }

  void storeVariable(Variable variable, Code value) {
    emitter.emitAs(value, variable.type());
    emitter.code.storeLocal(TypeKind.from(variable.type()), variable.slot());
  }

  /**
   * Returns the code that evaluates {@code value} once, and then the result of {@code body}, which
   * can read that value any number of times.
   */
  Code bindValue(int offset, Code value, Function<Code, Code> body) {
    Class<?> type = value.type() == void.class ? Object.class : value.type();
    int[] slot = new int[1];
    Code result =
        body.apply(
            new Code(
                type,
                value.isDynamic(),
                value.elementType(),
                () -> emitter.code.loadLocal(TypeKind.from(type), slot[0])));
    return new Code(
        result.type(),
        result.isDynamic(),
        result.elementType(),
        () ->
            runNested(
                () -> {
                  emitter.emitAs(value, type);
                  slot[0] = allocateSlot(offset, type);
                  emitter.code.storeLocal(TypeKind.from(type), slot[0]);
                  result.emitValue();
                }));
  }
}
