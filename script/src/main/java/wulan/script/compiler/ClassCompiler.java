package wulan.script.compiler;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.runtime.memory.TaskMemory;
import wulan.script.compiler.Scope.Variable;
import wulan.script.library.Execution;
import wulan.script.library.FieldValues;
import wulan.script.syntax.CompileException;
import wulan.script.syntax.Program;

/**
 * Compiles one script to a hidden subclass of {@link Execution}, which is unloaded once it is
 * unreachable. The source contributes only constants to the class file: every class and member that
 * the code references is chosen by the compiler or listed in the {@link Library}.
 */
public final class ClassCompiler {
  private record LambdaBody(
      Program.Function function, List<Variable> captures, boolean seesContext) {}

  /** The JVM allows 255 slots. */
  private static final int MAX_PARAMETER_COUNT = 100;

  private static final ClassDesc SCRIPT_CLASS =
      ClassDesc.of(ClassCompiler.class.getPackageName(), "GeneratedScript");
  private static final MethodTypeDesc LAMBDA_TYPE =
      MethodTypeDesc.of(CD_Object, Emitter.EXECUTION, CD_Object.arrayType(), CD_Object, CD_Object);

  /**
   * The code casts each reference where it uses it, so the stack maps need no class hierarchy. With
   * long jumps, the API would run the emitters twice.
   */
  private static final ClassFile CLASS_FILE =
      ClassFile.of(
          ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS,
          ClassFile.ClassHierarchyResolverOption.of(
              type -> ClassHierarchyInfo.ofClass(type.equals(CD_Object) ? null : CD_Object)));

  final ScriptContext context;
  boolean readsScore;
  boolean readsSource;
  private long patternBytes;

  /** The nesting of the expression that is being compiled. */
  int depth;

  private final Program program;
  private final Bindings bindings;
  private final Map<String, Program.Function> functions = new HashMap<>();
  private final List<LambdaBody> lambdas = new ArrayList<>();
  private final List<Object> constants = new ArrayList<>();
  private final Map<String, Integer> fieldIndexes = new LinkedHashMap<>();
  private final Map<String, Integer> paramIndexes = new LinkedHashMap<>();

  private ClassCompiler(Program program, ScriptContext context, Bindings bindings) {
    this.program = program;
    this.context = context;
    this.bindings = bindings;
  }

  /** Throws a {@link CompileException} if {@code program} is outside the subset or too large. */
  public static ScriptClass compileClass(
      Program program, ScriptContext context, Bindings bindings) {
    ClassCompiler compiler = new ClassCompiler(program, context, bindings);
    byte[] bytes;
    try {
      bytes = CLASS_FILE.build(SCRIPT_CLASS, compiler::addMembers);
    } catch (IllegalArgumentException exception) {
      throw new CompileException(
          0,
          "the script is too large; divide it into functions: "
              + String.valueOf(exception.getMessage()).lines().findFirst().orElse(""));
    }
    List<String> fieldNames = List.copyOf(compiler.fieldIndexes.keySet());
    List<String> paramNames = List.copyOf(compiler.paramIndexes.keySet());
    return new ScriptClass(
        defineClass(bytes),
        compiler.constants.toArray(),
        fieldNames,
        fieldNames.stream().map(bindings::getFieldKind).toList(),
        paramNames,
        paramNames.stream().<Class<?>>map(bindings::getParamType).toList(),
        compiler.readsScore,
        compiler.readsSource,
        compiler.patternBytes);
  }

  private static Constructor<? extends Execution> defineClass(byte[] bytes) {
    try {
      return MethodHandles.lookup()
          .defineHiddenClass(bytes, true)
          .lookupClass()
          .asSubclass(Execution.class)
          .getConstructor();
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("a compiled script cannot be loaded", exception);
    }
  }

  private void addMembers(ClassBuilder builder) {
    builder.withSuperclass(Emitter.EXECUTION).withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL);
    builder.withMethodBody(
        INIT_NAME,
        MTD_void,
        ClassFile.ACC_PUBLIC,
        code -> code.aload(0).invokespecial(Emitter.EXECUTION, INIT_NAME, MTD_void).return_());
    program.functions().forEach(this::declareFunction);
    program.functions().forEach(function -> addFunction(builder, function));
    Class<?> resultType = context.resultType;
    builder.withMethodBody(
        resultType == double.class
            ? "computeNumber"
            : resultType == boolean.class ? "computeBoolean" : "computeValue",
        MethodTypeDesc.of(Types.describeType(resultType)),
        ClassFile.ACC_PUBLIC,
        code -> {
          Emitter emitter = new Emitter(code);
          new StatementCompiler(this, emitter, new Scope(emitter, 1, true), resultType, false)
              .compileBody(program.body(), program.tokenCount());
        });
    // Compiling a lambda appends those inside it.
    for (int index = 0; index < lambdas.size(); index++) {
      LambdaBody lambda = lambdas.get(index);
      builder.withMethodBody(
          "lambda" + index, LAMBDA_TYPE, ClassFile.ACC_STATIC, code -> compileLambda(code, lambda));
    }
  }

  private void declareFunction(Program.Function function) {
    int offset = function.returnType().offset();
    int parameterCount = function.parameters().size();
    if (parameterCount > MAX_PARAMETER_COUNT) {
      throw new CompileException(
          offset, "a function can have at most " + MAX_PARAMETER_COUNT + " parameters");
    } else if (functions.put(function.name() + "/" + parameterCount, function) != null) {
      throw new CompileException(
          offset,
          "the function [%s] with %d parameters is already defined"
              .formatted(function.name(), parameterCount));
    }
  }

  Program.@Nullable Function findFunction(String name, int parameterCount) {
    return functions.get(name + "/" + parameterCount);
  }

  private static String getMethodName(Program.Function function) {
    return "function" + function.returnType().offset();
  }

  private static MethodTypeDesc describeFunction(Program.Function function) {
    List<ClassDesc> types = new ArrayList<>(List.of(Emitter.EXECUTION));
    for (Program.Parameter parameter : function.parameters()) {
      types.add(Types.describeType(Types.eraseType(Types.resolveType(parameter.type()))));
    }
    return MethodTypeDesc.of(
        Types.describeType(Types.eraseType(Types.resolveReturnType(function.returnType()))), types);
  }

  /** Calls {@code function}, after the execution and the arguments have been pushed. */
  void emitCall(CodeBuilder code, Program.Function function) {
    code.invokestatic(SCRIPT_CLASS, getMethodName(function), describeFunction(function));
  }

  private void addFunction(ClassBuilder builder, Program.Function function) {
    builder.withMethodBody(
        getMethodName(function),
        describeFunction(function),
        ClassFile.ACC_STATIC,
        code -> {
          Emitter emitter = new Emitter(code);
          Scope scope = new Scope(emitter, 1, false);
          function.parameters().forEach(parameter -> declareParameter(scope, parameter));
          new StatementCompiler(
                  this, emitter, scope, Types.resolveReturnType(function.returnType()), true)
              .compileBody(function.body(), function.tokenCount());
        });
  }

  private static Variable declareParameter(Scope scope, Program.Parameter parameter) {
    Class<?> type = Types.resolveType(parameter.type());
    return scope.declareVariable(
        parameter.type().offset(), parameter.name(), type, type == Object.class, false);
  }

  /** Returns the handle of the method that will have the body of {@code function}. */
  MethodHandleDesc addLambda(
      Program.Function function, List<Variable> captures, boolean seesContext) {
    lambdas.add(new LambdaBody(function, captures, seesContext));
    return MethodHandleDesc.ofMethod(
        DirectMethodHandleDesc.Kind.STATIC,
        SCRIPT_CLASS,
        "lambda" + (lambdas.size() - 1),
        LAMBDA_TYPE);
  }

  private void compileLambda(CodeBuilder code, LambdaBody lambda) {
    Emitter emitter = new Emitter(code);
    Scope scope = new Scope(emitter, LAMBDA_TYPE.parameterCount(), lambda.seesContext());
    Program.Function function = lambda.function();
    for (int i = 0; i < lambda.captures().size(); i++) {
      Variable outer = lambda.captures().get(i);
      int index = i;
      scope.storeVariable(
          scope.declareVariable(
              function.body().offset(), outer.name(), outer.type(), outer.isDynamic(), true),
          Code.createObject(() -> code.aload(1).loadConstant(index).aaload()));
    }
    for (int i = 0; i < function.parameters().size(); i++) {
      scope.storeVariable(
          declareParameter(scope, function.parameters().get(i)),
          emitter.readLocal(Object.class, true, 2 + i));
    }
    new StatementCompiler(this, emitter, scope, Object.class, true)
        .compileBody(function.body(), function.tokenCount());
  }

  boolean isAssigned(String variableName) {
    return program.assignedNames().contains(variableName);
  }

  /** Counts the heap of a regex literal in the current task, before it is compiled. */
  void reservePatternBytes(long byteCount) {
    TaskMemory.reserveBytes(byteCount);
    patternBytes += byteCount;
  }

  int addConstant(Object value) {
    constants.add(value);
    return constants.size() - 1;
  }

  int getFieldIndex(String name) {
    return fieldIndexes.computeIfAbsent(name, _ -> fieldIndexes.size());
  }

  FieldValues.Kind getFieldKind(String name) {
    getFieldIndex(name);
    return bindings.getFieldKind(name);
  }

  int getParamIndex(String name) {
    return paramIndexes.computeIfAbsent(name, _ -> paramIndexes.size());
  }

  Class<?> getParamType(String name) {
    return bindings.getParamType(name);
  }
}
