package io.freshet.cli.init;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.freshet.cli.Subcommand;
import io.freshet.cli.files.FileOptions;
import io.freshet.cli.files.Sample;
import io.freshet.control.CollectionId;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.storage.Location;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

@Command(
    name = "init",
    header = "Prints a first configuration, drafted from a sample file or from PostgreSQL tables.",
    description = {
      "Example: freshet init videos.csv > freshet.yaml",
      "         freshet init --postgres 'postgresql://me:$${env:PGPASSWORD}@db/shop' --table videos",
      ""
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class InitCommand implements Subcommand {
  private static final int MAX_NAME_CHARS = 60;

  @Spec private CommandSpec spec;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "A sample that has a column of ids: CSV, JSON Lines or Parquet.")
  private @Nullable Path file;

  @Option(
      names = "--postgres",
      paramLabel = "URL",
      description = "postgresql://user@host:port/database")
  private @Nullable String url;

  @Option(
      names = "--table",
      paramLabel = "TABLE",
      description =
          "The table that holds one row for each item. Its foreign keys lead to the others.")
  private @Nullable String table;

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description = "The owner group's name (default: ${DEFAULT-VALUE}).")
  private String group = "catalog";

  @Option(
      names = "--collection",
      paramLabel = "NAME",
      defaultValue = "${env:FRESHET_COLLECTION}",
      description = "The collection that the draft is for (default: FRESHET_COLLECTION).")
  private @Nullable String collection;

  @Mixin private FileOptions options = new FileOptions();

  @Override
  public Integer call() throws IOException {
    ObjectNode draft = Json.MAPPER.createObjectNode().put("owner", group);
    ObjectNode groups = draft.putObject("groups");
    ObjectNode fields = groups.putObject(group).putObject("fields");
    if (file != null && url == null && table == null) {
      Sample.types(Location.of(file), options)
          .forEach((header, type) -> fields.put(fieldName(header, fields), type.label()));
    } else if (file == null && url != null && table != null) {
      draftSource(draft.putObject("sources").putObject("database"), groups, url, table);
    } else {
      throw new InvalidInputException("give a FILE, or both --postgres and --table");
    }
    String yaml =
        "# A draft. Check each type: text is searched by its words, a keyword is matched whole.\n"
            + (Strings.isNullOrEmpty(collection)
                ? ""
                : "# Apply it with: freshet config apply FILE --collection "
                    + CollectionId.checkName(collection)
                    + "\n")
            + YAMLMapper.builder()
                .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER, YAMLWriteFeature.SPLIT_LINES)
                .enable(
                    YAMLWriteFeature.MINIMIZE_QUOTES,
                    YAMLWriteFeature.ALWAYS_QUOTE_NUMBERS_AS_STRINGS)
                .build()
                .writeValueAsString(draft);
    Configuration.parse(yaml);
    spec.commandLine().getOut().print(yaml);
    spec.commandLine().getOut().flush();
    return 0;
  }

  private void draftSource(ObjectNode source, ObjectNode groups, String database, String from) {
    source.put("type", "postgres").put("url", database);
    SchemaDraft.fill(groups, source, from, group);
    // A draft tends to be committed, so a password in the URL becomes a reference.
    source.put(
        "url",
        database
            .replaceAll(
                "(://[^:@/]*:(?=[^@/]*@)|[?&]password=)(?!\\$\\{)((?<==)[^&]*|[^@/]*)",
                "$1\\${env:PGPASSWORD}")
            .replaceAll("([?&]sslpassword=)(?!\\$\\{)[^&]*", "$1\\${env:PGSSLPASSWORD}"));
  }

  /** A name that a configuration allows, and that {@code import} matches with the header. */
  static String fieldName(String header, ObjectNode taken) {
    String name =
        header
            .strip()
            .toLowerCase(Locale.ROOT)
            .replaceAll("[^\\p{L}\\p{M}\\p{N}]+", "_")
            .replaceAll("^(?=\\p{N})", "_");
    name = Ascii.truncate(name, MAX_NAME_CHARS, "");
    if (taken.has(name)) {
      throw new InvalidInputException(
          "two columns would both become the field " + Names.quote(name) + "; rename one");
    }
    return name;
  }
}
