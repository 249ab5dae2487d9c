package io.freshet.sources.kafka;

import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.List;

/**
 * The gap that names a source while its {@link FirstRead} is not known to be whole. It closes
 * nothing. A node that takes the waiting owner's source for current has heard of it.
 */
record UnprovenRead(KafkaSource source, GroupSpec group, Context context) {
  void open() throws InterruptedException {
    String remedy =
        source.connectCheck != null
            ? "That ends when Kafka Connect commits its snapshot's end. If it never does"
            : "Give the source `connect`. Or";
    String reason =
        ("nothing shows yet that Debezium has sent every row of %s, which can hide items. %s, run"
                + " `freshet sources resume %s` once Debezium's snapshot is done")
            .formatted(group.name(), remedy, source.name);
    context
        .gaps()
        .add(Gap.of(Doubt.FIRST_READ, source.name, group.id(), "", reason).withAccepted(true));
  }

  boolean isOpen() throws InterruptedException {
    return !gaps().isEmpty();
  }

  /** Call it once staging has every row. */
  void end() throws InterruptedException {
    List<Gap> open = gaps();
    if (!open.isEmpty()) {
      context.awaitSearchable(group.id());
      context.gaps().end(Proof.WHOLE_READ, group.id(), open);
    }
  }

  /** Takes an operator's word that every row is sent. The connector then ends the gap. */
  void vouch() throws InterruptedException {
    word().update(_ -> true);
  }

  boolean isVouchedFor() throws InterruptedException {
    return word().get() != null;
  }

  private Stored<Boolean> word() {
    String key = "sources/vouched/" + source.name + "/" + group.id();
    return new Stored<>(context.metadata(), key, Boolean.class);
  }

  private List<Gap> gaps() throws InterruptedException {
    return context.gaps().of(source.name, Doubt.FIRST_READ);
  }
}
