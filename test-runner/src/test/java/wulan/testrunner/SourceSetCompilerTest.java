package wulan.testrunner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceSetCompilerTest {
  private SourceSet library;
  private SourceSet application;

  @BeforeEach
  void createSourceSets(@TempDir Path root) {
    library = new SourceSet(root, "library", false);
    application = new SourceSet(root, "application", false);
  }

  @Test
  void changedMethodBodyCompilesNoDependent() throws IOException {
    writeSource(library, "Base", "class Base { int getSize() { return 1; } }");
    writeSource(application, "User", "class User { int size = new Base().getSize(); }");
    compileAll();
    Files.setLastModifiedTime(getClassFile(application, "User"), FileTime.fromMillis(0));

    writeSource(library, "Base", "class Base { int getSize() { return \"edit\".length(); } }");
    compileAll();

    assertThat(Files.getLastModifiedTime(getClassFile(application, "User")).toMillis()).isZero();
    assertThat(getClassFile(library, "Base")).content(ISO_8859_1).contains("edit");
  }

  @Test
  void changedConstantReachesItsIndirectUsers() throws IOException {
    writeSource(library, "Base", "class Base { static final String NAME = \"first\"; }");
    writeSource(library, "Alias", "class Alias { static final String NAME = Base.NAME; }");
    writeSource(application, "User", "class User { String name = Alias.NAME; }");
    compileAll();

    writeSource(library, "Base", "class Base { static final String NAME = \"second\"; }");
    compileAll();

    assertThat(getClassFile(application, "User")).content(ISO_8859_1).contains("second");
  }

  @Test
  void removedMethodFailsAUserThatNamesNeitherItsClassNorTheSubclass() throws IOException {
    writeSource(library, "Base", "class Base { void run() {} }");
    writeSource(library, "Derived", "class Derived extends Base {}");
    writeSource(library, "Factory", "class Factory { static Derived create() { return null; } }");
    writeSource(application, "User", "class User { { Factory.create().run(); } }");
    compileAll();

    writeSource(library, "Base", "class Base {}");

    assertThatThrownBy(this::compileAll).hasMessageContaining("User.java");
    assertThatThrownBy(this::compileAll).hasMessageContaining("User.java");
  }

  @Test
  void addedSubtypeFailsAnExhaustiveSwitch() throws IOException {
    writeSource(library, "Shape", "sealed interface Shape { record Dot() implements Shape {} }");
    writeSource(
        library,
        "User",
        "class User { void draw(Shape shape) { switch (shape) { case Shape.Dot _ -> {} } } }");
    compileAll();

    writeSource(
        library,
        "Shape",
        "sealed interface Shape { record Dot() implements Shape {} record Line() implements Shape {} }");

    assertThatThrownBy(this::compileAll).hasMessageContaining("User.java");
  }

  @Test
  void deletedSourceLosesItsClassesAndFailsItsUsers() throws IOException {
    writeSource(library, "Base", "class Base { class Inner {} }");
    writeSource(application, "User", "class User extends Base {}");
    compileAll();

    Files.delete(library.getSourceDirectory().resolve("Base.java"));

    assertThatThrownBy(this::compileAll).hasMessageContaining("User.java");
    assertThat(library.getClassDirectory()).isEmptyDirectory();
  }

  private void compileAll() throws IOException {
    Collection<CompiledSource> librarySources =
        new SourceSetCompiler(library, List.of(), List.of(), List.of()).compileStaleSources();
    new SourceSetCompiler(
            application, List.of(library.getClassDirectory()), librarySources, List.of())
        .compileStaleSources();
  }

  private static Path getClassFile(SourceSet sourceSet, String name) {
    return sourceSet.getClassDirectory().resolve(name + ".class");
  }

  /** Gives every file the same modification time, which therefore cannot reveal a change. */
  private static void writeSource(SourceSet sourceSet, String name, String text)
      throws IOException {
    Path file = Files.createDirectories(sourceSet.getSourceDirectory()).resolve(name + ".java");
    Files.setLastModifiedTime(Files.writeString(file, text), FileTime.fromMillis(0));
  }
}
