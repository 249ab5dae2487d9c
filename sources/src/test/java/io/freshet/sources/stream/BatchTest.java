package io.freshet.sources.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.json.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class BatchTest {
  private static final ItemId A = ItemId.of("a");
  private static final ItemId B = ItemId.of("b");

  private record AnyEvent(String position, JsonNode content, boolean canBeReadAgain)
      implements Event {}

  @Test
  void deleteAndCreationKeepTheirPlaceAmongAllGroupsOfTheirId() {
    Change delete = new Change.Delete(A, 0, Version.of(2));
    Batch batch =
        of(put(A, 1, 1), delete, create(3), put(A, 1, 4), put(A, 0, 5), put(B, 0, 1), put(B, 0, 2));

    assertThat(waves(batch))
        .containsExactly(
            List.of(put(A, 1, 1), put(B, 0, 2)),
            List.of(delete),
            List.of(create(5)),
            List.of(put(A, 1, 4)));
  }

  @Test
  void amendmentIsNotFoldedIntoAPutThatCameLate() {
    Change amend = new Change.Amend(A, 0, Version.of(10), Fields.EMPTY);

    assertThat(waves(of(put(A, 0, 9), put(A, 0, 3), put(A, 0, 8), amend)))
        .containsExactly(List.of(put(A, 0, 9), put(A, 0, 3), put(A, 0, 8)), List.of(amend));
  }

  @Test
  void batchFollowsAnotherOnlyIfTheOrderOfAnIdMatters() {
    assertThat(of(put(A, 0, 2)).mustFollow(of(put(A, 0, 1)))).isFalse();
    assertThat(of(put(B, 0, 2)).mustFollow(of(create(1)))).isFalse();
    assertThat(of(put(A, 1, 2)).mustFollow(of(create(1)))).isTrue();
    assertThat(of(create(2)).mustFollow(of(put(A, 1, 1)))).isTrue();
  }

  @Test
  void eventsThatDifferAtOneVersionKeepTheirOrderAcrossBatches() {
    Change other = new Change.Put(A, 1, Version.of(5), Fields.of("other"));
    assertThat(of(other).mustFollow(of(put(A, 1, 4), put(A, 1, 5)))).isTrue();
    assertThat(of(put(A, 1, 5), other).mustFollow(of(put(A, 1, 5)))).isTrue();
    assertThat(of(put(A, 1, 5)).mustFollow(of(put(A, 1, 5), other))).isTrue();
    assertThat(of(other).mustFollow(of(put(A, 0, 5), put(B, 1, 5)))).isFalse();
    assertThat(of(put(A, 1, 5)).mustFollow(of(put(A, 1, 5)))).isFalse();
  }

  private static Batch of(Change... changes) {
    Batch batch = new Batch();
    for (Change change : changes) {
      batch.add(change, new AnyEvent("", Json.MAPPER.nullNode(), false));
    }
    return batch;
  }

  private static List<List<Change>> waves(Batch batch) {
    return batch.waves.stream()
        .map(wave -> wave.entries().stream().map(Batch.Entry::change).toList())
        .toList();
  }

  private static Change put(ItemId id, int group, long version) {
    return new Change.Put(id, group, Version.of(version), Fields.EMPTY);
  }

  private static Change create(long version) {
    return new Change.Create(A, 0, Version.of(version), Fields.EMPTY);
  }
}
