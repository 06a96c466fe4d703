package wulan.testrunner;

import java.io.IOException;
import java.io.Serializable;
import java.lang.classfile.Attribute;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.AnnotationDefaultAttribute;
import java.lang.classfile.attribute.ConstantValueAttribute;
import java.lang.classfile.attribute.ExceptionsAttribute;
import java.lang.classfile.attribute.PermittedSubclassesAttribute;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.classfile.attribute.SignatureAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The result of compiling one source file. A type is identified by the simple name of its top-level
 * class, so types of the same name can cause a needless compilation, but never hide a change.
 *
 * @param classFiles the paths of its class files, relative to the class directory
 * @param interfaceHash changes with everything that can affect the compilation of another source
 * @param referencedTypes every capitalized word of the source and of its constant pools; the source
 *     names the owners of inlined constants, and the pools name inferred types
 * @param dependencyHash covers the interfaces of {@code referencedTypes} at the compilation
 */
record CompiledSource(
    long sourceHash,
    List<String> classFiles,
    Set<String> declaredTypes,
    Set<String> supertypes,
    long interfaceHash,
    Set<String> referencedTypes,
    long dependencyHash)
    implements Serializable {
  private static final Pattern TYPE_NAME = Pattern.compile("\\b[A-Z][A-Za-z0-9_]*");
  private static final int HIDDEN_FLAGS = ClassFile.ACC_PRIVATE | ClassFile.ACC_SYNTHETIC;

  /** Reads {@code classFiles}. The result has no {@code dependencyHash} yet. */
  static CompiledSource analyzeClasses(String text, Path classDirectory, List<String> classFiles)
      throws IOException {
    Set<String> declaredTypes = new TreeSet<>();
    Set<String> supertypes = new TreeSet<>();
    Set<String> referencedTypes = new TreeSet<>();
    Set<String> declarations = new TreeSet<>();
    addTypeNames(text, referencedTypes);
    for (String classFile : classFiles) {
      ClassModel model = ClassFile.of().parse(classDirectory.resolve(classFile));
      for (PoolEntry entry : model.constantPool()) {
        if (entry instanceof Utf8Entry name) {
          addTypeNames(name.stringValue(), referencedTypes);
        }
      }
      // Other sources cannot name a local or an anonymous class.
      if (model.findAttribute(Attributes.enclosingMethod()).isEmpty()) {
        declaredTypes.add(getTopLevelName(model.thisClass()));
        listSupertypes(model).forEach(type -> supertypes.add(getTopLevelName(type)));
        declarations.add(describeClass(model));
      }
    }
    return new CompiledSource(
        computeHash(text),
        classFiles,
        declaredTypes,
        supertypes,
        computeHash(declarations.toString()),
        referencedTypes,
        0);
  }

  CompiledSource withDependencyHash(long hash) {
    return new CompiledSource(
        sourceHash, classFiles, declaredTypes, supertypes, interfaceHash, referencedTypes, hash);
  }

  static long computeHash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
  }

  private static void addTypeNames(String text, Set<String> names) {
    TYPE_NAME.matcher(text).results().forEach(match -> names.add(match.group().intern()));
  }

  private static String getTopLevelName(ClassEntry type) {
    String name = type.asInternalName();
    return name.substring(name.lastIndexOf('/') + 1).split("\\$", -1)[0];
  }

  private static List<ClassEntry> listSupertypes(ClassModel model) {
    return Stream.concat(model.superclass().stream(), model.interfaces().stream()).toList();
  }

  private static String describeClass(ClassModel model) {
    StringBuilder text = new StringBuilder(model.thisClass().asInternalName());
    text.append(model.flags().flagsMask()).append(listNames(listSupertypes(model)));
    appendAttributes(model, text);
    // The access flags of a nested class are only in this attribute.
    model.findAttribute(Attributes.innerClasses()).stream()
        .flatMap(attribute -> attribute.classes().stream())
        .filter(inner -> inner.innerClass().equals(model.thisClass()))
        .forEach(inner -> text.append(inner.flagsMask()));
    model.findAttribute(Attributes.record()).stream()
        .flatMap(attribute -> attribute.components().stream())
        .forEach(component -> text.append(' ').append(component.name()));
    for (FieldModel field : model.fields()) {
      if ((field.flags().flagsMask() & HIDDEN_FLAGS) == 0) {
        text.append('\n').append(field.flags().flagsMask()).append(field.fieldName());
        appendAttributes(field, text.append(field.fieldType()));
      }
    }
    for (MethodModel method : model.methods()) {
      if ((method.flags().flagsMask() & HIDDEN_FLAGS) == 0) {
        text.append('\n').append(method.flags().flagsMask()).append(method.methodName());
        appendAttributes(method, text.append(method.methodType()));
      }
    }
    return text.toString();
  }

  private static void appendAttributes(AttributedElement element, StringBuilder text) {
    for (Attribute<?> attribute : element.attributes()) {
      switch (attribute) {
        case SignatureAttribute signature -> text.append(signature.signature());
        case ConstantValueAttribute constant -> text.append(constant.constant().constantValue());
        case ExceptionsAttribute thrown -> text.append(listNames(thrown.exceptions()));
        case PermittedSubclassesAttribute permitted ->
            text.append(listNames(permitted.permittedSubclasses()));
        case RuntimeVisibleAnnotationsAttribute annotated -> text.append(annotated.annotations());
        case AnnotationDefaultAttribute _ -> text.append(" default");
        default -> {}
      }
    }
  }

  private static List<String> listNames(List<ClassEntry> types) {
    return types.stream().map(ClassEntry::asInternalName).toList();
  }
}
