package io.freshet.testbed.sources;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** What a broker and its operator do to some topics in ordinary use. */
record TopicUpkeep(KafkaBroker broker, List<String> topics) {
  void growTo(int partitions) throws Exception {
    try (Admin admin = broker.admin()) {
      admin
          .createPartitions(Maps.toMap(topics, _ -> NewPartitions.increaseTo(partitions)))
          .all()
          .get();
    }
  }

  /** Drops what every consumer group has committed, as retention would. */
  void dropWhatWasRead() throws Exception {
    try (Admin admin = broker.admin()) {
      Map<TopicPartition, Long> read = new HashMap<>();
      for (GroupListing group : admin.listGroups().all().get()) {
        admin
            .listConsumerGroupOffsets(group.groupId())
            .partitionsToOffsetAndMetadata()
            .get()
            .forEach((partition, at) -> read.merge(partition, at.offset(), Math::min));
      }
      admin.deleteRecords(Maps.transformValues(read, RecordsToDelete::beforeOffset)).all().get();
    }
  }

  /** From now on, compaction takes events that are so old. It spares tombstones for a day. */
  void compactAfter(long millis) throws Exception {
    configure(
        Map.of(
            "cleanup.policy",
            "compact",
            "min.cleanable.dirty.ratio",
            "0",
            "segment.ms",
            "" + millis,
            "min.compaction.lag.ms",
            "" + millis));
  }

  /** A compacted topic refuses a truncation, which has no key, and the connector then fails. */
  void stopCompacting() throws Exception {
    configure(Map.of("cleanup.policy", "delete"));
  }

  private void configure(Map<String, String> values) throws Exception {
    Collection<AlterConfigOp> settings =
        values.entrySet().stream()
            .map(each -> new ConfigEntry(each.getKey(), each.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    try (Admin admin = broker.admin()) {
      for (String topic : topics) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        admin.incrementalAlterConfigs(Map.of(resource, settings)).all().get();
      }
    }
  }
}
