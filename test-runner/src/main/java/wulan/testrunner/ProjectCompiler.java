package wulan.testrunner;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/** Compiles source sets in parallel, each after its dependencies, and packs each into a jar. */
final class ProjectCompiler {
  private final Project project;
  private final Map<SourceSet, CompletableFuture<Collection<CompiledSource>>> compilations =
      new HashMap<>();

  private ProjectCompiler(Project project) {
    this.project = project;
  }

  /** Compiles {@code sourceSets} and their dependencies, after any other run in this checkout. */
  static void compileAll(Project project, Collection<SourceSet> sourceSets) throws IOException {
    Path lockFile = project.root().resolve("target/out/compiler.lock");
    try (FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.lock();
      ProjectCompiler compiler = new ProjectCompiler(project);
      compiler.startAll(sourceSets).join();
    }
  }

  private CompletableFuture<Void> startAll(Collection<SourceSet> sourceSets) {
    return CompletableFuture.allOf(
        sourceSets.stream().map(this::startCompilation).toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Collection<CompiledSource>> startCompilation(SourceSet sourceSet) {
    CompletableFuture<Collection<CompiledSource>> compilation = compilations.get(sourceSet);
    if (compilation == null) {
      List<SourceSet> dependencies = project.getDependencies(sourceSet);
      List<CompletableFuture<Collection<CompiledSource>>> upstream =
          dependencies.stream().map(this::startCompilation).toList();
      compilation =
          startAll(dependencies)
              .thenApplyAsync(
                  _ ->
                      buildSourceSet(
                          sourceSet,
                          dependencies,
                          upstream.stream().flatMap(result -> result.join().stream()).toList()));
      compilations.put(sourceSet, compilation);
    }
    return compilation;
  }

  private Collection<CompiledSource> buildSourceSet(
      SourceSet sourceSet, List<SourceSet> dependencies, List<CompiledSource> upstreamSources) {
    try {
      Collection<CompiledSource> sources =
          new SourceSetCompiler(
                  sourceSet,
                  dependencies.stream().map(SourceSet::getClassDirectory).toList(),
                  upstreamSources,
                  project.getLibraries(sourceSet.module()))
              .compileStaleSources();
      updateJar(sourceSet);
      return sources;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The comment of a jar is a hash of the names and modification times of its files. */
  private void updateJar(SourceSet sourceSet) throws IOException {
    List<String> prefixes =
        sourceSet.isTest() ? project.getTestJarPrefixes(sourceSet.module()) : List.of("");
    Map<String, Path> files = new TreeMap<>();
    List<String> versions = new ArrayList<>();
    for (Path directory :
        List.of(sourceSet.getClassDirectory(), sourceSet.getResourceDirectory())) {
      for (Path file : Project.listFiles(directory)) {
        String name = directory.relativize(file).toString();
        if (prefixes.stream().anyMatch(name::startsWith)) {
          files.put(name, file);
          versions.add(name + Files.getLastModifiedTime(file));
          // A class loader finds a package only by the entry of its directory.
          for (Path parent = file.getParent();
              parent != null && !parent.equals(directory);
              parent = parent.getParent()) {
            files.put(directory.relativize(parent) + "/", parent);
          }
        }
      }
    }
    String comment = Long.toString(CompiledSource.computeHash(versions.toString()));
    if (Files.exists(sourceSet.getJar())) {
      try (ZipFile jar = new ZipFile(sourceSet.getJar().toFile())) {
        if (comment.equals(jar.getComment())) {
          return;
        }
      }
    }
    Path temporaryFile = Path.of(sourceSet.getJar() + ".tmp");
    try (ZipOutputStream jar =
        new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryFile)))) {
      jar.setLevel(Deflater.NO_COMPRESSION);
      jar.setComment(comment);
      for (Map.Entry<String, Path> file : files.entrySet()) {
        jar.putNextEntry(new ZipEntry(file.getKey()));
        if (!file.getKey().endsWith("/")) {
          Files.copy(file.getValue(), jar);
        }
      }
    }
    Files.move(temporaryFile, sourceSet.getJar(), StandardCopyOption.ATOMIC_MOVE);
  }
}
