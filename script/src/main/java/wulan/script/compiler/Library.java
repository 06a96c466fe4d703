package wulan.script.compiler;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.script.library.CollectionMethods;
import wulan.script.library.CommonMethods;
import wulan.script.library.Constructors;
import wulan.script.library.DateMethods;
import wulan.script.library.Execution;
import wulan.script.library.Regex;
import wulan.script.library.ScoreFunctions;
import wulan.script.library.StaticMethods;
import wulan.script.library.StreamMethods;
import wulan.script.library.StringMethods;
import wulan.script.library.VectorFunctions;

/**
 * The closed set of what a script can call. Each entry is a static Java method: a public one of the
 * package {@code library}, or one of the JDK on primitive values. Its first parameter can be the
 * {@link Execution}, and the receiver of an instance method follows that.
 */
final class Library {
  /** A kind of call, with its own names. */
  enum Namespace {
    INSTANCE_METHOD,
    STATIC_METHOD,
    CONSTRUCTOR,
    SCORE_FUNCTION
  }

  private record Key(Namespace namespace, String name, int argumentCount) {}

  private static final int FORMAT_STEP_COUNT = 512;
  private static final Map<Key, Method> METHODS = new HashMap<>();
  private static final Map<String, Object> CONSTANTS = new HashMap<>();
  private static final Map<Class<?>, Map<String, Method>> HELPERS = new ConcurrentHashMap<>();

  static {
    Stream.of(
            CommonMethods.class,
            CollectionMethods.class,
            StreamMethods.class,
            StringMethods.class,
            DateMethods.class,
            Regex.class)
        .flatMap(Library::listStaticMethods)
        .forEach(method -> addMethod(Namespace.INSTANCE_METHOD, method.getName(), method));
    Stream.of(ScoreFunctions.class, VectorFunctions.class)
        .flatMap(Library::listStaticMethods)
        .forEach(method -> addMethod(Namespace.SCORE_FUNCTION, method.getName(), method));
    listStaticMethods(Constructors.class)
        .forEach(
            method ->
                addMethod(
                    Namespace.CONSTRUCTOR, method.getName().substring("create".length()), method));
    for (Method method : listStaticMethods(StaticMethods.class).toList()) {
      for (String name :
          requireNonNull(method.getAnnotation(StaticMethods.ScriptName.class)).value()) {
        addMethod(Namespace.STATIC_METHOD, name, method);
      }
    }
    addPrimitiveMethods(
        Math.class,
        double.class,
        "abs acos asin atan atan2 cbrt ceil cos cosh exp expm1 floor hypot IEEEremainder log log10"
            + " log1p max min pow rint round signum sin sinh sqrt tan tanh toDegrees toRadians");
    addPrimitiveMethods(Integer.class, int.class, "bitCount compare max min signum sum valueOf");
    addPrimitiveMethods(Long.class, long.class, "bitCount compare max min signum sum valueOf");
    addPrimitiveMethods(
        Float.class, float.class, "compare isFinite isInfinite isNaN max min sum valueOf");
    addPrimitiveMethods(
        Double.class, double.class, "compare isFinite isInfinite isNaN max min sum valueOf");
    addPrimitiveMethods(
        Character.class,
        char.class,
        "isDigit isLetter isLetterOrDigit isLowerCase isUpperCase isWhitespace toLowerCase toUpperCase");
    addConstants();
  }

  private Library() {}

  private static Stream<Method> listStaticMethods(Class<?> owner) {
    return Arrays.stream(owner.getMethods())
        .filter(method -> Modifier.isStatic(method.getModifiers()));
  }

  private static void addMethod(Namespace namespace, String name, Method method) {
    Key key = new Key(namespace, name, listArgumentTypes(method).size());
    if (METHODS.put(key, method) != null) {
      throw new IllegalStateException("two methods have the key " + key);
    }
  }

  /** Adds the overloads of {@code names} whose parameters all have {@code type}. */
  private static void addPrimitiveMethods(Class<?> owner, Class<?> type, String names) {
    Set<String> allowedNames = Set.of(names.split(" "));
    listStaticMethods(owner)
        .filter(method -> allowedNames.contains(method.getName()))
        .filter(method -> Arrays.stream(method.getParameterTypes()).allMatch(type::equals))
        .forEach(
            method ->
                addMethod(
                    Namespace.STATIC_METHOD,
                    owner.getSimpleName() + "." + method.getName(),
                    method));
  }

  private static void addConstants() {
    CONSTANTS.put("Math.PI", Math.PI);
    CONSTANTS.put("Math.E", Math.E);
    addRange("Integer", Integer.MIN_VALUE, Integer.MAX_VALUE);
    addRange("Long", Long.MIN_VALUE, Long.MAX_VALUE);
    addRange("Float", Float.MIN_VALUE, Float.MAX_VALUE);
    addRange("Double", Double.MIN_VALUE, Double.MAX_VALUE);
    CONSTANTS.put("Double.NaN", Double.NaN);
    CONSTANTS.put("Double.POSITIVE_INFINITY", Double.POSITIVE_INFINITY);
    CONSTANTS.put("Double.NEGATIVE_INFINITY", Double.NEGATIVE_INFINITY);
    CONSTANTS.put("ZoneOffset.UTC", ZoneOffset.UTC);
    Stream.<Enum<?>[]>of(ChronoUnit.values(), DayOfWeek.values(), Month.values())
        .flatMap(Arrays::stream)
        .forEach(
            value ->
                CONSTANTS.put(
                    value.getDeclaringClass().getSimpleName() + "." + value.name(), value));
    Map.of(
            "ISO_INSTANT", DateTimeFormatter.ISO_INSTANT,
            "ISO_LOCAL_DATE", DateTimeFormatter.ISO_LOCAL_DATE,
            "ISO_LOCAL_DATE_TIME", DateTimeFormatter.ISO_LOCAL_DATE_TIME,
            "ISO_OFFSET_DATE_TIME", DateTimeFormatter.ISO_OFFSET_DATE_TIME)
        .forEach(
            (name, formatter) ->
                CONSTANTS.put(
                    "DateTimeFormatter." + name,
                    new DateMethods.DateFormat(formatter, FORMAT_STEP_COUNT)));
  }

  private static void addRange(String className, Object minimum, Object maximum) {
    CONSTANTS.put(className + ".MIN_VALUE", minimum);
    CONSTANTS.put(className + ".MAX_VALUE", maximum);
  }

  /** {@code argumentCount} includes the receiver of an instance method. */
  static @Nullable Method findMethod(Namespace namespace, String name, int argumentCount) {
    return METHODS.get(new Key(namespace, name, argumentCount));
  }

  static @Nullable Object findConstant(String qualifiedName) {
    return CONSTANTS.get(qualifiedName);
  }

  /**
   * Returns whether the result of {@code method} is an element of a container, of type {@code def}.
   */
  static boolean returnsDef(Method method) {
    return method.getReturnType() == Object.class
        && (method.getName().equals("get")
            || method.getAnnotatedReturnType().isAnnotationPresent(Nullable.class));
  }

  static boolean takesExecution(Method method) {
    return method.getParameterCount() > 0 && method.getParameterTypes()[0] == Execution.class;
  }

  static List<Class<?>> listArgumentTypes(Method method) {
    return List.of(method.getParameterTypes())
        .subList(takesExecution(method) ? 1 : 0, method.getParameterCount());
  }

  /** Returns a public method that the compiler itself calls, and that has no overload. */
  static Method getHelper(Class<?> owner, String name) {
    return requireNonNull(HELPERS.computeIfAbsent(owner, Library::indexMethods).get(name), name);
  }

  private static Map<String, Method> indexMethods(Class<?> owner) {
    Map<String, Method> methods = new HashMap<>();
    for (Method method : owner.getMethods()) {
      methods.put(method.getName(), method);
    }
    return methods;
  }
}
