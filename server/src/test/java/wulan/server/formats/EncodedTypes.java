package wulan.server.formats;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.ReferencedClassObject;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import wulan.runtime.codec.Declarations;
import wulan.runtime.network.Message;

/** Finds every type that the product encodes, by reading its class files. */
final class EncodedTypes {
  /** The code that derives a codec from a class literal passes it to one of these classes. */
  private static final Set<String> CODEC_FACTORIES =
      Set.of("RecordCodec", "RecordFile", "MirroredRecordFile", "FrameFile", "QuorumRegister");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("wulan");

  static final List<Class<?>> MESSAGES =
      CLASSES.stream()
          .filter(type -> type.isAssignableTo(Message.class) && !type.isInterface())
          .<Class<?>>map(JavaClass::reflect)
          .toList();

  /** The messages, the stored records, and all that they contain, by {@link #getListedName}. */
  static final SortedMap<String, Class<?>> TYPES_BY_NAME = new TreeMap<>();

  static {
    MESSAGES.forEach(EncodedTypes::addType);
    CLASSES.stream()
        .filter(type -> !type.getPackageName().equals("wulan.runtime.codec"))
        .flatMap(type -> type.getCodeUnits().stream())
        .filter(EncodedTypes::createsCodec)
        .flatMap(codeUnit -> codeUnit.getReferencedClassObjects().stream())
        .map(ReferencedClassObject::getValue)
        .filter(type -> type.isRecord() || type.isEnum() || type.isInterface())
        .forEach(type -> addType(type.reflect()));
  }

  private EncodedTypes() {}

  /** Returns the module and the name of {@code type}, which a move to another package keeps. */
  static String getListedName(Class<?> type) {
    if (!type.getName().startsWith("wulan.")) {
      return type.getSimpleName();
    }
    String nestedName = type.getName().substring(type.getPackageName().length());
    return type.getPackageName().split("\\.")[1] + nestedName.replace('$', '.');
  }

  private static boolean createsCodec(JavaCodeUnit codeUnit) {
    return codeUnit.getCallsFromSelf().stream()
        .anyMatch(
            call ->
                CODEC_FACTORIES.contains(call.getTargetOwner().getSimpleName())
                    && call.getTarget().getRawParameterTypes().stream()
                        .anyMatch(parameter -> parameter.isEquivalentTo(Class.class)));
  }

  private static void addType(Type genericType) {
    if (genericType instanceof ParameterizedType parameterized) {
      addType(parameterized.getRawType());
      Arrays.stream(parameterized.getActualTypeArguments()).forEach(EncodedTypes::addType);
    } else if (genericType instanceof Class<?> type && type.getName().startsWith("wulan.")) {
      Class<?> previous = TYPES_BY_NAME.putIfAbsent(getListedName(type), type);
      if (previous != null && previous != type) {
        throw new IllegalStateException(previous + " and " + type + " have the same listed name");
      } else if (previous == null && type.isRecord()) {
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getGenericType)
            .forEach(EncodedTypes::addType);
      } else if (previous == null) {
        Declarations.listConcreteTypes(type).forEach(EncodedTypes::addType);
      }
    }
  }
}
