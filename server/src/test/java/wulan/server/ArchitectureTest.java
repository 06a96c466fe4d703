package wulan.server;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.Failure;
import wulan.runtime.task.PeriodicTasks;

class ArchitectureTest {
  /** From the bottom up. A module imports only modules of the rows below its own. */
  private static final List<List<String>> ROWS =
      List.of(
          List.of("runtime"),
          List.of("script"),
          List.of("state", "api"),
          List.of("consensus", "lease", "wal", "engineapi", "dsl"),
          List.of("master", "replication", "engine"),
          List.of("coordinator", "snapshot"),
          List.of("jobs"),
          List.of("node"),
          List.of("rest", "transport", "repository", "bench"),
          List.of("server"));

  private static final String[] DETERMINISTIC_PACKAGES =
      toPackages(
          Stream.of(
              "script",
              "state",
              "api",
              "consensus",
              "lease",
              "wal",
              "master",
              "replication",
              "coordinator",
              "engineapi",
              "snapshot",
              "jobs",
              "node"));

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("wulan");

  private static String[] toPackages(Stream<String> modules) {
    return modules.map(module -> "wulan." + module + "..").toArray(String[]::new);
  }

  @Test
  void modulesImportOnlyLowerRows() {
    for (int row = 0; row < ROWS.size() - 1; row++) {
      for (String module : ROWS.get(row)) {
        String[] forbidden =
            toPackages(
                ROWS.subList(row, ROWS.size()).stream()
                    .flatMap(List::stream)
                    .filter(other -> !other.equals(module)));
        noClasses()
            .that()
            .resideInAPackage("wulan." + module + "..")
            .should()
            .dependOnClassesThat(resideInAnyPackage(forbidden))
            .check(CLASSES);
      }
    }
  }

  /** Lucene changes these classes in any release. */
  @Test
  void noModuleUsesTheInternalsOfLucene() {
    noClasses()
        .should()
        .dependOnClassesThat(resideInAnyPackage("org.apache.lucene.internal.."))
        .check(CLASSES);
  }

  @Test
  void noPeriodicTaskEndsAfterAnException() {
    noClasses()
        .that()
        .resideOutsideOfPackage("wulan.bench..")
        .and()
        .doNotBelongToAnyOf(PeriodicTasks.class)
        .should()
        .callCodeUnitWhere(
            DescribedPredicate.<JavaCall<?>>describe(
                "a periodic task bypasses PeriodicTasks",
                call -> call.getName().matches("scheduleWithFixedDelay|scheduleAtFixedRate")))
        .check(CLASSES);
  }

  /** The time, heap or stack of these calls grows faster than the text that a client gives them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      java.util.regex.Pattern.(compile|matches).*                           ; BoundedPattern
      org.apache.lucene.util.automaton.RegExp.<init>.*                      ; Regexps
      java.util.Locale.(forLanguageTag|of|<init>|Builder).*                 ; LocaleTags
      java.time.format.DateTimeFormatter.*[.](ofPattern|appendPattern).*    ; DateSyntaxes|StaticMethods
      java.text.(Decimal|SimpleDate|Message)Format.(<init>|applyPattern).*  ; DecimalFormats
      (com.ibm.icu|org.apache.lucene.analysis.icu.ICU).*                    ; Icu(Components|Normalization|TransformFilter)
      """)
  void onlyItsWrapperPassesTextToALibrary(String target, String wrapperNames) {
    DescribedPredicate<JavaAccess<?>> bypassesWrapper =
        DescribedPredicate.describe(
            "a method outside of " + wrapperNames + " calls " + target,
            access ->
                access.getTarget().getFullName().matches(target)
                    // The argument of a static initializer is a constant.
                    && !access.getOrigin().getName().equals("<clinit>")
                    && !access
                        .getOriginOwner()
                        .getName()
                        .matches(".*\\.(" + wrapperNames + ")(\\$.*)?"));
    noClasses()
        .that()
        .resideOutsideOfPackages("wulan.bench..", "wulan.testrunner..")
        .should()
        .accessTargetWhere(bypassesWrapper)
        .check(CLASSES);
  }

  @Test
  void onlyTheServerImportsTheEngine() {
    noClasses()
        .that()
        .resideOutsideOfPackages("wulan.engine..", "wulan.server..")
        .should()
        .dependOnClassesThat(resideInAnyPackage("wulan.engine.."))
        .check(CLASSES);
  }

  @Test
  void deterministicModulesUseNoSocketsFilesOrLucene() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "(io\\.netty|org\\.apache\\.lucene|java\\.nio\\.channels|java\\.net\\.(Server)?Socket|java\\.nio\\.file\\.Files|java\\.security\\.SecureRandom|java\\.util\\.concurrent\\.(Executors|ThreadLocalRandom)).*|java\\.lang\\.Thread")
        .check(CLASSES);
  }

  @Test
  void modulesBelowRestReadNoHttpStatus() {
    noClasses()
        .that()
        .resideOutsideOfPackages(toPackages(Stream.of("rest", "bench", "server")))
        .and()
        .doNotBelongToAnyOf(Failure.class)
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "the target is Failure.status instead of Failure.getKind",
                access ->
                    access.getTargetOwner().isEquivalentTo(Failure.class)
                        && access.getName().equals("status")))
        .check(CLASSES);
  }

  @Test
  void deterministicModulesReadNoClock() {
    DescribedPredicate<JavaCall<?>> readsClock =
        DescribedPredicate.describe(
            "a clock is read",
            call ->
                call.getTarget()
                    .getFullName()
                    .matches(
                        "java\\.lang\\.System\\.(nanoTime|currentTimeMillis).*|java\\.time\\..*\\.now\\(.*|java\\.lang\\.Math\\.random.*"));
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .callCodeUnitWhere(readsClock)
        .check(CLASSES);
  }
}
