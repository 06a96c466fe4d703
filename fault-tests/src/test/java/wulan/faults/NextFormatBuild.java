package wulan.faults;

import static java.lang.constant.ConstantDescs.CD_float;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.io.File;
import java.io.IOException;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.RecordAttribute;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.Since;

/**
 * Derives the next release from this build: its latest format version is one higher, and in that
 * version every record has one more component. So any bytes that are read in another version than
 * they were written in fail to decode.
 */
final class NextFormatBuild {
  static final int VERSION = FormatVersions.getLatest() + 1;

  private static final String COMPONENT_NAME = "nextFormatValue";
  private static final Pattern CLASS_FILE_NAME =
      Pattern.compile(
          "wulan/(runtime|state|api|consensus|master|replication|coordinator|engine)/.*\\.class");

  private NextFormatBuild() {}

  /** Writes the classes that differ from this build, which must come first on the class path. */
  static Path writeClasses(Path outputDirectory) throws IOException {
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
      if (Files.isDirectory(Path.of(entry))) {
        transformTree(Path.of(entry), outputDirectory);
      } else if (entry.endsWith(".jar")) {
        try (FileSystem jar = FileSystems.newFileSystem(Path.of(entry))) {
          transformTree(jar.getPath("/"), outputDirectory);
        }
      }
    }
    return outputDirectory;
  }

  private static void transformTree(Path root, Path outputDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        String name = root.relativize(path).toString();
        if (CLASS_FILE_NAME.matcher(name).matches()) {
          ClassModel model = ClassFile.of().parse(path);
          boolean isVersionClass =
              model.thisClass().asSymbol().equals(describeClass(FormatVersions.class));
          if (isVersionClass || model.findAttribute(Attributes.record()).isPresent()) {
            Path output = outputDirectory.resolve(name);
            Files.createDirectories(output.getParent());
            Files.write(
                output,
                ClassFile.of()
                    .transformClass(
                        model, isVersionClass ? raiseLatestVersion() : extendRecord(model)));
          }
        }
      }
    }
  }

  private static ClassTransform raiseLatestVersion() {
    return (builder, element) -> {
      if (element instanceof MethodModel method && method.methodName().equalsString("getLatest")) {
        builder.withMethodBody(
            method.methodName(),
            method.methodType(),
            method.flags().flagsMask(),
            code -> code.loadConstant(VERSION).ireturn());
      } else {
        builder.with(element);
      }
    };
  }

  private static ClassTransform extendRecord(ClassModel model) {
    return (builder, element) -> {
      if (element instanceof RecordAttribute record) {
        addComponent(builder, model, record.components());
      } else {
        builder.with(element);
      }
    };
  }

  /** Adds a component, and a canonical constructor that calls the existing one and leaves it 0. */
  private static void addComponent(
      ClassBuilder builder, ClassModel model, List<RecordComponentInfo> components) {
    ClassDesc type = model.thisClass().asSymbol();
    List<RecordComponentInfo> extended = new ArrayList<>(components);
    extended.add(
        RecordComponentInfo.of(
            COMPONENT_NAME,
            CD_float,
            RuntimeVisibleAnnotationsAttribute.of(
                Annotation.of(
                    describeClass(Since.class), AnnotationElement.ofInt("value", VERSION)))));
    MethodTypeDesc existingType =
        MethodTypeDesc.of(
            CD_void, components.stream().map(RecordComponentInfo::descriptorSymbol).toList());
    builder.with(RecordAttribute.of(extended));
    builder.withField(COMPONENT_NAME, CD_float, ClassFile.ACC_PRIVATE);
    MethodTypeDesc extendedType = existingType.insertParameterTypes(components.size(), CD_float);
    builder.withMethodBody(
        INIT_NAME,
        extendedType,
        ClassFile.ACC_PRIVATE,
        code -> {
          code.aload(0);
          for (int index = 0; index < components.size(); index++) {
            code.loadLocal(
                TypeKind.from(existingType.parameterType(index)), code.parameterSlot(index));
          }
          code.invokespecial(type, INIT_NAME, existingType).return_();
        });
  }

  private static ClassDesc describeClass(Class<?> type) {
    return ClassDesc.of(type.getName());
  }
}
