package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.load.Http;
import java.time.Duration;
import java.util.List;

/** Creates the items that derivations, connectors and the Java client write to, and reads them. */
final class StitchedItems implements Client {
  private final Recorder recorder;
  private final Http http;
  private final List<Item> items;

  StitchedItems(Recorder recorder, Http http, String run) {
    this.recorder = recorder;
    this.http = http;
    items = Item.Pool.STITCHED.items(run);
  }

  @Override
  public void create() {
    recorder.deliver("", items.stream().map(item -> Change.put(item, 1)).toList());
  }

  @Override
  public void start(Pacer pacer) {
    Question pool = new Question(Question.Kind.POOL, items, 0);
    for (int node = 0; node < http.nodes(); node++) {
      int through = node;
      pacer.read(Duration.ofMillis(150), _ -> () -> recorder.ask(through, pool));
    }
    pacer.read(
        Duration.ofMillis(50),
        random -> {
          Question.Kind kind = random.nextBoolean() ? Question.Kind.GET : Question.Kind.STAGED;
          Question one = new Question(kind, List.of(items.get(random.nextInt(items.size()))), 0);
          return () -> recorder.ask(recorder.nextNode(), one);
        });
  }
}
