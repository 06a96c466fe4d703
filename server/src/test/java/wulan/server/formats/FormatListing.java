package wulan.server.formats;

import static java.util.stream.Collectors.joining;
import static wulan.server.formats.EncodedTypes.getListedName;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.Declarations;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.Since;
import wulan.runtime.network.Message;

/** Describes, in one line for each type, everything that determines its bytes in one version. */
record FormatListing(int version) {
  List<String> describeAllTypes() {
    return EncodedTypes.TYPES_BY_NAME.values().stream().map(this::describeType).toList();
  }

  String describeType(Class<?> type) {
    // Deriving the codec checks that its IDs are unique.
    RecordCodec.getCodec(type);
    // Version 1 is only read from disks, where no record has a message ID.
    boolean isMessage =
        version > FormatVersions.FIRST
            && Message.class.isAssignableFrom(type)
            && !type.isInterface();
    return getListedName(type)
        + (isMessage ? " message " + Declarations.getTypeId(type) : "")
        + (type.isRecord()
            ? " record" + describeComponents(type)
            : type.isEnum()
                ? " enum" + describeConstants(type)
                : type.isSealed() ? " sealed" + describeSubtypes(type) : " open");
  }

  private String describeComponents(Class<?> type) {
    return selectPresent(Arrays.stream(type.getRecordComponents()))
        .map(FormatListing::describeComponent)
        .collect(joining(", ", "(", ")"));
  }

  private String describeConstants(Class<?> type) {
    return selectPresent(Declarations.listConstants(type).stream())
        .map(field -> Declarations.getTypeId(field) + "=" + field.getName())
        .collect(joining(", ", "(", ")"));
  }

  private String describeSubtypes(Class<?> type) {
    return selectPresent(Declarations.listConcreteTypes(type).stream())
        .sorted(Comparator.comparingInt(Declarations::getTypeId))
        .map(subtype -> Declarations.getTypeId(subtype) + "=" + subtype.getSimpleName())
        .collect(joining(", ", "(", ")"));
  }

  private <T extends AnnotatedElement> Stream<T> selectPresent(Stream<T> elements) {
    return elements.filter(element -> Declarations.getFirstVersion(element) <= version);
  }

  private static String describeComponent(RecordComponent component) {
    String declaration = describeUse(component.getAnnotatedType()) + " " + component.getName();
    if (!component.isAnnotationPresent(Since.class)) {
      return declaration;
    }
    // Computing the default checks that it exists.
    Declarations.getDefaultValue(component);
    Since since = component.getAnnotation(Since.class);
    return declaration
        + " since "
        + since.value()
        + (since.defaultValue().isEmpty() ? "" : " default " + since.defaultValue());
  }

  private static String describeUse(AnnotatedType type) {
    String name =
        type instanceof AnnotatedParameterizedType parameterized
            ? getListedName((Class<?>) ((ParameterizedType) type.getType()).getRawType())
                + Arrays.stream(parameterized.getAnnotatedActualTypeArguments())
                    .map(FormatListing::describeUse)
                    .collect(joining(", ", "<", ">"))
            : type.getType() instanceof Class<?> plain ? getListedName(plain) : "?";
    return name + (type.isAnnotationPresent(Nullable.class) ? "?" : "");
  }
}
