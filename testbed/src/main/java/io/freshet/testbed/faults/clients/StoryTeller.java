package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Question;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** Edits the input of the derived groups, and searches by what is derived from it. */
final class StoryTeller implements Client {
  private final Versions versions = new Versions();
  private final AtomicInteger created = new AtomicInteger();
  private final Recorder recorder;
  private final Operator operator;
  private final List<Item> items;
  private final String run;

  StoryTeller(Recorder recorder, Operator operator, String run) {
    this.recorder = recorder;
    this.operator = operator;
    this.run = run;
    items = Item.Pool.STITCHED.items(run);
  }

  @Override
  public void create() {
    recorder.deliver("", items.stream().map(item -> versions.put(item, Group.STORY)).toList());
  }

  @Override
  public void start(Pacer pacer) {
    pacer.write(Duration.ofMillis(50), this::edit);
    pacer.read(Duration.ofMillis(50), this::search);
  }

  @Override
  public void finish() {
    operator.liveNodes().forEach(node -> operator.readLast(node, Question.Kind.NEAR, items));
  }

  private Runnable edit(Random random) {
    Item once = new Item(run, Item.Pool.TOLD_ONCE, created.getAndIncrement());
    List<Change> changes =
        List.of(
            versions.put(once, Group.STORY),
            Change.put(once, 1),
            versions.put(any(random), Group.STORY));
    return () -> recorder.deliver("", changes);
  }

  private Runnable search(Random random) {
    Question.Kind kind = random.nextBoolean() ? Question.Kind.NEAR : Question.Kind.TOKEN;
    Question question = new Question(kind, items, versions.of(any(random), Group.STORY).get());
    return () -> recorder.ask(recorder.nextNode(), question);
  }

  private Item any(Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
