package io.freshet.testbed.simulate;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.consensus.wire.Entry;
import io.freshet.consensus.wire.Envelope;
import io.freshet.consensus.wire.GroupMessage;
import io.freshet.control.ClusterMap;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.Network;
import io.freshet.staging.wire.LogEntry;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Spots the moments that last too briefly for a fault at a random time to hit them. Each is told
 * once, as the first message that bears it is sent, so a fault can still lose that very message.
 */
final class Events {
  enum Kind {
    MEMBERSHIP_ENTRY,
    CANDIDACY,
    ELECTION,
    HANDOVER,
    SEAL,
    SWITCH_OF_SHARDS,
    SWITCH_OF_INDEX
  }

  /**
   * @param actor the first node to know
   */
  record Event(Kind kind, String group, NodeId actor) {
    @Override
    public String toString() {
      return "%s in %s by %s".formatted(Trial.label(kind), group, actor);
    }
  }

  private record Topic(Kind kind, String group) {}

  private final Consumer<Event> listener;

  /** The highest term, log position or number that has been told. */
  private final Map<Topic, Long> told = new HashMap<>();

  Events(Consumer<Event> listener) {
    this.listener = listener;
  }

  void sent(Network.Message message) {
    if (message.body() instanceof Envelope envelope) {
      envelope.getMessagesList().forEach(part -> sent(message.from(), part));
    }
  }

  /** A node has a new map. */
  void learned(NodeId node, ClusterMap map) {
    tell(Kind.SWITCH_OF_SHARDS, Health.CONTROL_GROUP, node, map.shards().size());
    Configuration configuration = map.configuration();
    if (configuration != null) {
      tell(Kind.SWITCH_OF_INDEX, Health.CONTROL_GROUP, node, configuration.index());
    }
  }

  private void sent(NodeId from, GroupMessage message) {
    String group = message.getGroup();
    if (message.hasVote() || message.hasTakeOver()) {
      tell(message.hasVote() ? Kind.CANDIDACY : Kind.HANDOVER, group, from, message.getTerm());
    } else if (message.hasAppend()) {
      tell(Kind.ELECTION, group, from, message.getTerm());
    }
    for (Entry entry : message.getAppend().getEntriesList()) {
      long position = (long) entry.getTerm() << Integer.SIZE | entry.getIndex();
      if (entry.hasChange()) {
        tell(Kind.MEMBERSHIP_ENTRY, group, from, position);
      } else if (!group.startsWith(Health.CONTROL_GROUP) && seals(entry.getData())) {
        tell(Kind.SEAL, group, from, position);
      }
    }
  }

  private static boolean seals(ByteString entry) {
    try {
      return LogEntry.parseFrom(entry).getBatchesList().stream()
          .anyMatch(batch -> batch.getSplit().hasSeal());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void tell(Kind kind, String group, NodeId actor, long number) {
    Topic topic = new Topic(kind, group);
    if (number > told.getOrDefault(topic, 0L)) {
      told.put(topic, number);
      listener.accept(new Event(kind, group, actor));
    }
  }
}
