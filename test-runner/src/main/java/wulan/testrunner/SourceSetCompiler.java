package wulan.testrunner;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.StandardLocation;
import javax.tools.ToolProvider;

/**
 * Compiles the stale sources of one source set. A source is stale if its text, a library, or the
 * interface of a type that it references differs from its last compilation. That depends only on
 * file contents, so it also holds after a rebase, a failed compilation or an interrupted one.
 */
final class SourceSetCompiler {
  /** The message is the compiler's output. */
  static final class CompilationException extends RuntimeException {
    CompilationException(String message) {
      super(message);
    }
  }

  private static final List<String> OPTIONS =
      List.of("-g", "-proc:none", "-nowarn", "--add-modules=jdk.incubator.vector");

  private final SourceSet sourceSet;
  private final List<Path> classPath;
  private final Collection<CompiledSource> upstreamSources;
  private final long libraryHash;

  /** The keys are absolute paths. Every class file of an entry is in the class directory. */
  private final Map<String, CompiledSource> compiledSources = new TreeMap<>();

  /** Maps the name of a type to the sources that declare it. */
  private final Map<String, List<CompiledSource>> declarations = new HashMap<>();

  SourceSetCompiler(
      SourceSet sourceSet,
      List<Path> upstreamDirectories,
      Collection<CompiledSource> upstreamSources,
      List<Path> libraries) {
    this.sourceSet = sourceSet;
    this.upstreamSources = upstreamSources;
    this.libraryHash = CompiledSource.computeHash(libraries.toString());
    this.classPath =
        Stream.of(List.of(sourceSet.getClassDirectory()), upstreamDirectories, libraries)
            .flatMap(List::stream)
            .toList();
  }

  /** Brings the class directory up to date, and returns all its sources. */
  Collection<CompiledSource> compileStaleSources() throws IOException {
    Map<String, String> texts =
        sourceSet.listSources().stream()
            .collect(Collectors.toMap(Path::toString, Project::readFile));
    Files.createDirectories(sourceSet.getClassDirectory());
    readState();
    boolean hasDeletedSources = compiledSources.keySet().retainAll(texts.keySet());
    Set<String> stalePaths = new HashSet<>();
    texts.forEach(
        (path, text) -> {
          CompiledSource source = compiledSources.get(path);
          if (source == null || source.sourceHash() != CompiledSource.computeHash(text)) {
            stalePaths.add(path);
          }
        });
    stalePaths.addAll(findOutdatedDependents());
    // A compilation can change interfaces, which makes further sources of this set stale.
    while (hasDeletedSources || !stalePaths.isEmpty()) {
      compileSources(stalePaths, texts);
      hasDeletedSources = false;
      stalePaths.clear();
      stalePaths.addAll(findOutdatedDependents());
    }
    return compiledSources.values();
  }

  private List<String> findOutdatedDependents() {
    indexDeclarations();
    return compiledSources.entrySet().stream()
        .filter(
            entry -> entry.getValue().dependencyHash() != computeDependencyHash(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void indexDeclarations() {
    declarations.clear();
    for (Collection<CompiledSource> sources : List.of(upstreamSources, compiledSources.values())) {
      for (CompiledSource source : sources) {
        for (String type : source.declaredTypes()) {
          declarations.computeIfAbsent(type, _ -> new ArrayList<>()).add(source);
        }
      }
    }
  }

  /** Includes all supertypes, because a reference to an inherited member names the subtype. */
  private long computeDependencyHash(CompiledSource source) {
    long hash = libraryHash;
    Set<String> visitedTypes = new HashSet<>();
    Deque<String> pendingTypes = new ArrayDeque<>(source.referencedTypes());
    while (!pendingTypes.isEmpty()) {
      String type = pendingTypes.remove();
      List<CompiledSource> declaringSources = declarations.get(type);
      if (declaringSources != null && visitedTypes.add(type)) {
        for (CompiledSource declaration : declaringSources) {
          hash += declaration.interfaceHash();
          pendingTypes.addAll(declaration.supertypes());
        }
      }
    }
    return hash;
  }

  private void compileSources(Set<String> paths, Map<String, String> texts) throws IOException {
    compiledSources.keySet().removeAll(paths);
    writeState();
    deleteUnlistedClasses();
    if (paths.isEmpty()) {
      return;
    }
    System.err.printf("Compiling %d of %d sources of %s%n", paths.size(), texts.size(), sourceSet);
    Map<String, List<String>> classFiles = runCompiler(paths);
    for (Map.Entry<String, String> text : texts.entrySet()) {
      if (paths.contains(text.getKey())) {
        compiledSources.put(
            text.getKey(),
            CompiledSource.analyzeClasses(
                text.getValue(),
                sourceSet.getClassDirectory(),
                classFiles.getOrDefault(text.getKey(), List.of())));
      }
    }
    indexDeclarations();
    compiledSources.replaceAll(
        (path, source) ->
            paths.contains(path)
                ? source.withDependencyHash(computeDependencyHash(source))
                : source);
    writeState();
  }

  /** Returns the class files of each of {@code paths}. */
  private Map<String, List<String>> runCompiler(Set<String> paths) throws IOException {
    Map<String, List<String>> classFiles = new HashMap<>();
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    try (StandardJavaFileManager files =
        compiler.getStandardFileManager(null, null, StandardCharsets.UTF_8)) {
      files.setLocationFromPaths(StandardLocation.CLASS_PATH, classPath);
      files.setLocationFromPaths(StandardLocation.SOURCE_PATH, List.of());
      files.setLocationFromPaths(
          StandardLocation.CLASS_OUTPUT, List.of(sourceSet.getClassDirectory()));
      JavaFileManager recordingFiles =
          new ForwardingJavaFileManager<>(files) {
            @Override
            public JavaFileObject getJavaFileForOutput(
                Location location, String className, JavaFileObject.Kind kind, FileObject source)
                throws IOException {
              classFiles
                  .computeIfAbsent(source.getName(), _ -> new ArrayList<>())
                  .add(className.replace('.', '/') + ".class");
              return super.getJavaFileForOutput(location, className, kind, source);
            }
          };
      StringWriter output = new StringWriter();
      Iterable<? extends JavaFileObject> sources = files.getJavaFileObjectsFromStrings(paths);
      if (!compiler.getTask(output, recordingFiles, null, OPTIONS, null, sources).call()) {
        throw new CompilationException(output.toString());
      }
    }
    return classFiles;
  }

  private void deleteUnlistedClasses() throws IOException {
    Set<Path> listedFiles =
        compiledSources.values().stream()
            .flatMap(source -> source.classFiles().stream())
            .map(sourceSet.getClassDirectory()::resolve)
            .collect(Collectors.toSet());
    for (Path file : Project.listFiles(sourceSet.getClassDirectory())) {
      if (!listedFiles.contains(file)) {
        Files.delete(file);
      }
    }
  }

  @SuppressWarnings({"unchecked", "BanSerializableRead"}) // Only writeState writes the file.
  private void readState() throws IOException {
    try (ObjectInputStream input =
        new ObjectInputStream(
            new BufferedInputStream(Files.newInputStream(sourceSet.getStateFile())))) {
      compiledSources.putAll((Map<String, CompiledSource>) input.readObject());
    } catch (NoSuchFileException | ObjectStreamException | ClassNotFoundException _) {
      // Without a state that this version can read, all sources are stale.
    }
  }

  private void writeState() throws IOException {
    Path temporaryFile = Path.of(sourceSet.getStateFile() + ".tmp");
    try (ObjectOutputStream output =
        new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryFile)))) {
      output.writeObject(compiledSources);
    }
    Files.move(temporaryFile, sourceSet.getStateFile(), StandardCopyOption.ATOMIC_MOVE);
  }
}
