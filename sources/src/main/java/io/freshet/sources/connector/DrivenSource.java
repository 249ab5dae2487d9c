package io.freshet.sources.connector;

import com.google.protobuf.ByteString;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.sources.stream.ImportedRow;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Source;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Clock;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Settings;
import io.freshet.sources.support.Task;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A source whose type is a {@link Connector}'s. */
public final class DrivenSource implements Source {
  private final Connector connector;
  private final String name;
  private final Setting settings;
  private final GroupSpec group;

  /**
   * @throws InvalidInputException naming the cause and the place
   */
  public DrivenSource(
      Connector connector, String name, Setting settings, Configuration configuration) {
    this.connector = connector;
    this.name = name;
    this.settings = settings;
    settings.allowOnly(
        Stream.concat(Stream.of("type", "group", "on_gap"), connector.keys().stream())
            .toArray(String[]::new));
    group = Settings.writtenGroup(settings.get("group"), configuration);
    if (group.many()) {
      throw settings.get("group").error("a source of this type cannot fill a group of children");
    }
    if (configuration.sourcesOf(group).size() > 1) {
      throw settings
          .get("group")
          .error(
              "a source of this type withdraws the rows that it lacks, so it must be its group's only one");
    }
    connector.check(settings);
  }

  @Override
  public String kind() {
    return connector.type();
  }

  @Override
  public List<GroupSpec> groups() {
    return List.of(group);
  }

  /** For a caller that brings its own thread, as a simulator does. */
  public Driver driver(Context context, Activity activity) {
    return new Driver(connector, settings, group, context, activity);
  }

  @Override
  public Running start(Context context, Activity activity, Errands errands) {
    return Task.heavy(kind() + "-" + name, activity, driver(context, activity)::run);
  }

  @Override
  public Object runErrand(
      Context context, Activity activity, ByteString order, Errands.Sender sender) {
    throw new InvalidInputException("a " + kind() + " source sends no errands");
  }

  @Override
  public List<Problem> check(Secrets secrets, Set<String> planned) {
    try {
      connector.open(new Connector.Start(settings, null, secrets, Clock.SYSTEM)).close();
      return List.of();
    } catch (Exception e) {
      return List.of(new Problem("cannot open it: " + Activity.describe(e), "check its settings"));
    }
  }

  @Override
  public List<Reading> reread(Context context, List<Letter> letters) {
    return letters.stream().map(letter -> reread(context.configuration(), letter)).toList();
  }

  private Reading reread(Configuration configuration, Letter letter) {
    if (letter.whole() && letter.group() == group.id()) {
      RowMessage row =
          RowMessage.of(Json.readExactTree(letter.event().getBytes(StandardCharsets.UTF_8)));
      if (letter.position().endsWith(row.position())) {
        return row.read(configuration, group);
      }
    }
    return ImportedRow.reread(configuration, letter);
  }

  @Override
  public void resume(Context context) throws InterruptedException {
    Copy.approve(context, name);
  }
}
