package io.freshet.testbed;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModuleDirectionTest {
  /** A module may use only those before it. */
  private static final List<String> MODULES =
      List.of(
          "model",
          "packing",
          "runtime",
          "storage",
          "simulation",
          "consensus",
          "control",
          "staging",
          "search",
          "assembly",
          "sources",
          "server",
          "client",
          "cli",
          "testbed");

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.freshet");

  private static String[] packages(List<String> modules) {
    return modules.stream().map(module -> "io.freshet." + module + "..").toArray(String[]::new);
  }

  @Test
  void modulesDependOneWay() {
    for (int i = 1; i < MODULES.size(); i++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(MODULES.subList(i - 1, i)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(MODULES.subList(i, MODULES.size())))
          .check(PRODUCT);
    }
  }

  @Test
  void stagingsPackagesDependOneWay() {
    slices().matching("io.freshet.staging.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void sourcesPackagesDependOneWay() {
    slices()
        .matching("io.freshet.(**)")
        .should()
        .beFreeOfCycles()
        .check(PRODUCT.that(resideInAPackage("io.freshet.sources..")));
  }

  @Test
  void partsOfASearchsExecutionDependOneWay() {
    slices()
        .matching("io.freshet.search.query.execute.(*)..")
        .should()
        .beFreeOfCycles()
        .check(PRODUCT);
  }

  @Test
  void onlyTheTestbedUsesTheSimulation() {
    noClasses()
        .that()
        .resideOutsideOfPackages(packages(List.of("simulation", "testbed")))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages(List.of("simulation")))
        .check(PRODUCT);
  }

  @Test
  void whatTheSimulatorDrivesTakesTimeAndThreadsFromItsEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(
            packages(List.of("consensus", "control", "staging", "assembly", "search.replica")))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(
            Thread.class,
            java.util.concurrent.Executors.class,
            java.util.concurrent.ThreadLocalRandom.class)
        .check(PRODUCT);
  }
}
