package io.freshet.testbed.sources;

import io.freshet.cli.CommandException;
import io.freshet.cli.Main;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Write;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** Loads quality scores as their job does: it writes a file, and runs {@code freshet import}. */
public final class ScoreFiles {
  private final Catalogue catalogue;
  private final Path folder;
  private final List<String> cluster;
  private final Histogram micros = new SynchronizedHistogram(3);

  /**
   * @param cluster the flags that say where it is
   */
  public ScoreFiles(Catalogue catalogue, Path folder, List<String> cluster) {
    this.catalogue = catalogue;
    this.folder = folder;
    this.cluster = cluster;
  }

  /** From each file's last byte until all of it was searchable. */
  public Histogram micros() {
    return micros;
  }

  public void load(List<Write> scores) {
    if (scores.isEmpty()) {
      return;
    }
    try {
      Path file = Files.createTempFile(folder, "scores", ".jsonl");
      Files.write(
          file, scores.stream().map(row -> SqlClient.row(catalogue, row).toString()).toList());
      long written = System.nanoTime();
      runImport(file);
      micros.recordValue((System.nanoTime() - written) / 1000);
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runImport(Path file) {
    StringWriter said = new StringWriter();
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "import",
                file.toString(),
                "--group=" + Group.QUALITY.label(),
                "--version-column=version"));
    arguments.addAll(cluster);
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(said))
            .setErr(new PrintWriter(said))
            .execute(arguments.toArray(String[]::new));
    if (exit != 0) {
      throw new CommandException("an import failed: " + said);
    }
  }
}
