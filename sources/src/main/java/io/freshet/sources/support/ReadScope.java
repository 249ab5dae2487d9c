package io.freshet.sources.support;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * What a source reads into one group. A proof of a read holds for nothing beyond it.
 *
 * @param feeds its topics and tables
 * @param fields the ids of the fields that they fill
 */
public record ReadScope(List<String> feeds, List<Integer> fields) {

  public static ReadScope of(Configuration configuration, String source, GroupSpec group) {
    JsonNode block = configuration.sources().getOrDefault(source, MissingNode.getInstance());
    Stream<JsonNode> feeds =
        Stream.concat(Stream.of(block), block.path("tables").valueStream())
            .filter(entry -> entry.path("group").asString("").equals(group.name()))
            .flatMap(entry -> Stream.of("topic", "tables", "table").map(entry::path))
            .flatMap(names -> names.isArray() ? names.valueStream() : Stream.of(names));
    return new ReadScope(
        feeds
            .filter(JsonNode::isValueNode)
            .map(name -> name.asString(""))
            .filter(name -> !name.isEmpty())
            .toList(),
        group.fields().stream().map(FieldSpec::id).toList());
  }

  /** The part of it that can hide items. */
  public static ReadScope ofTakedowns(Configuration configuration, String source, GroupSpec group) {
    return new ReadScope(
        of(configuration, source, group).feeds, List.copyOf(configuration.hidingFields(group)));
  }

  public boolean covers(ReadScope other) {
    return feeds.containsAll(other.feeds) && fields.containsAll(other.fields);
  }
}
