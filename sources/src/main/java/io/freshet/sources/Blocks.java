package io.freshet.sources;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.config.Setting;
import io.freshet.sources.connector.Connector;
import io.freshet.sources.connector.DrivenSource;
import io.freshet.sources.kafka.KafkaSource;
import io.freshet.sources.postgres.PostgresSource;
import io.freshet.sources.resolve.DeriveSettings;
import io.freshet.sources.resolve.LookupSettings;
import io.freshet.sources.stream.Source;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The blocks of a configuration that this module reads, checked. */
final class Blocks {
  /** By type, those on the class path. */
  private static final Map<String, Connector> CONNECTORS =
      Maps.uniqueIndex(
          ServiceLoader.load(Connector.class, Blocks.class.getClassLoader()), Connector::type);

  private static final List<String> TYPES =
      Stream.concat(Stream.of("postgres", "kafka"), CONNECTORS.keySet().stream()).toList();

  final SortedMap<String, Source> sources = new TreeMap<>();
  final Map<Integer, LookupSettings> lookups = new TreeMap<>();
  final Map<Integer, DeriveSettings> derivations = new TreeMap<>();

  /**
   * @throws InvalidInputException naming the cause and the place
   */
  Blocks(Configuration configuration) {
    this(configuration, () -> true);
  }

  /** For blocks that read events, whose checks go by the cluster's level. */
  Blocks(Configuration configuration, BooleanSupplier isSince07) {
    this(configuration, isSince07, "");
  }

  /**
   * @param collectionId as {@link io.freshet.sources.support.Context#clusterId}
   */
  Blocks(Configuration configuration, BooleanSupplier isSince07, String collectionId) {
    Setting root = Setting.root(configuration.yaml());
    for (GroupSpec group : configuration.groups()) {
      boolean awaitsSwitch = configuration.group(group.name() + GroupSpec.NEXT) != null;
      Setting text = awaitsSwitch ? Setting.root(configuration.servedYaml()) : root;
      Setting spec = text.get("groups").get(group.givenName());
      if (group.lookup() != null) {
        lookups.put(
            group.id(), new LookupSettings(spec.get("lookup"), group, configuration, isSince07));
      }
      if (group.derive() != null) {
        derivations.put(
            group.id(), new DeriveSettings(spec.get("derive"), group, configuration, isSince07));
      }
    }
    Map<Integer, Source> writers = new HashMap<>();
    for (String name : configuration.sources().keySet()) {
      Setting block = root.get("sources").get(name);
      if (block.get("on_gap").isGiven()) {
        var _ = block.get("on_gap").oneOf("on_gap", List.of("close", "serve"));
      }
      String type = block.get("type").oneOf("type", TYPES);
      Source source =
          switch (type) {
            case "postgres" -> new PostgresSource(name, block, configuration, collectionId);
            case "kafka" -> new KafkaSource(name, block, configuration, isSince07);
            default ->
                new DrivenSource(requireNonNull(CONNECTORS.get(type)), name, block, configuration);
          };
      for (GroupSpec group : source.groups()) {
        Source other = writers.put(group.id(), source);
        if (other != null
            && (other instanceof PostgresSource || source instanceof PostgresSource)) {
          throw block.error(
              "group %s is written twice, but versions from a change log compare with no others"
                  .formatted(group.name()));
        }
      }
      sources.put(name, source);
    }
  }

  void succeed(Blocks earlier) {
    sources.forEach((name, source) ->
        Optional.ofNullable(earlier.sources.get(name)).ifPresent(source::succeed));
  }

  Source source(String name) {
    Source source = sources.get(name);
    if (source == null) {
      throw new InvalidInputException(Names.unknown("source", name, sources.keySet()));
    }
    return source;
  }
}
