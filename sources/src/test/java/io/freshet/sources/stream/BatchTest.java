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
  private static final Event EVENT = new AnyEvent("", Json.MAPPER.nullNode(), false, false);

  private record AnyEvent(
      String position, JsonNode content, boolean canBeReadAgain, boolean comesInOrder)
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
            List.of(create(3)),
            List.of(put(A, 1, 4), put(A, 0, 5)));
  }

  @Test
  void changeDoesNotPassOneOfItsItemsOtherGroups() {
    Change remove = new Change.Remove(A, 1, Version.of(2));

    assertThat(waves(of(put(A, 1, 1), remove, put(A, 2, 3), put(B, 2, 3))))
        .containsExactly(List.of(put(A, 1, 1), put(B, 2, 3)), List.of(remove, put(A, 2, 3)));
    assertThat(waves(of(remove, put(A, 1, 3), put(A, 2, 4))))
        .containsExactly(List.of(remove), List.of(put(A, 1, 3), put(A, 2, 4)));
  }

  @Test
  void transactionsChangesShareAWaveAndAreNotFoldedIntoAnEarlierOne() {
    Change remove = new Change.Remove(A, 1, Version.of(3));
    Batch batch = of(put(A, 1, 1), put(A, 2, 2));
    batch.addTogether(
        List.of(new Batch.Entry(remove, EVENT), new Batch.Entry(put(A, 2, 4), EVENT)));

    assertThat(waves(batch))
        .containsExactly(List.of(put(A, 1, 1), put(A, 2, 2)), List.of(remove, put(A, 2, 4)));
  }

  @Test
  void databasesEventsAreFoldedOnlyInItsOrderAndInOnePartition() {
    List<Change> both = List.of(put(A, 1, 2), put(A, 1, 3));

    assertThat(afterVersion2(new Change.Place(2, 9, 10, 10))).containsExactly(both);
    assertThat(afterVersion2(new Change.Place(1, 9, 10, 10))).containsExactly(both);
    assertThat(afterVersion2(new Change.Place(2, 9, 60, 60))).containsExactly(both);
    assertThat(afterVersion2(new Change.Place(1, 9, 60, 60)))
        .containsExactly(List.of(put(A, 1, 3)));
  }

  private static List<List<Change>> afterVersion2(Change.Place ofVersion3) {
    Batch batch = new Batch();
    batch.add(
        put(A, 1, 2), new PlacedEvent("", EVENT.content(), false, new Change.Place(1, 5, 50, 50)));
    batch.add(put(A, 1, 3), new PlacedEvent("", EVENT.content(), false, ofVersion3));
    return waves(batch);
  }

  private record PlacedEvent(
      String position, JsonNode content, boolean canBeReadAgain, Change.Place inStream)
      implements Event {}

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
    assertThat(of(put(A, 1, 2)).mustFollow(of(put(A, 0, 1)))).isTrue();
    assertThat(of(create(2)).mustFollow(of(put(A, 1, 1)))).isTrue();
  }

  @Test
  void eventsThatDifferAtOneVersionKeepTheirOrderAcrossBatches() {
    Change other = new Change.Put(A, 1, Version.of(5), Fields.of("other"));
    assertThat(of(other).mustFollow(of(put(A, 1, 4), put(A, 1, 5)))).isTrue();
    assertThat(of(put(A, 1, 5), other).mustFollow(of(put(A, 1, 5)))).isTrue();
    assertThat(of(put(A, 1, 5)).mustFollow(of(put(A, 1, 5), other))).isTrue();
    assertThat(of(other).mustFollow(of(put(A, 1, 4), put(B, 1, 5)))).isFalse();
    assertThat(of(put(A, 1, 5)).mustFollow(of(put(A, 1, 5)))).isFalse();
  }

  @Test
  void amendmentsNeedNoOrderOnlyIfTheyLeaveTheSameFieldsUnchanged() {
    Change first = amend(1, 1, Fields.of("x", Fields.Marker.KEEP));
    Change alike = amend(1, 3, Fields.of("y", Fields.Marker.KEEP));
    Change unlike = amend(1, 2, Fields.of(Fields.Marker.KEEP, "z"));

    assertThat(of(alike).mustFollow(of(first))).isFalse();
    assertThat(of(first).holdsUp(alike, EVENT)).isFalse();
    assertThat(of(first).holdsUp(unlike, EVENT)).isTrue();
    assertThat(of(unlike).mustFollow(of(first))).isTrue();
    assertThat(of(alike).mustFollow(of(first, unlike))).isTrue();
    assertThat(of(unlike, alike).mustFollow(of(first))).isTrue();
    assertThat(of(alike).mustFollow(of(put(A, 1, 0), first))).isTrue();
    assertThat(of(alike).mustFollow(of(first, put(A, 1, 2)))).isTrue();
    assertThat(of(amend(0, 3, Fields.of("y", Fields.Marker.KEEP))).mustFollow(of(first))).isTrue();
    assertThat(of(amend(1, 1, Fields.of("y", Fields.Marker.KEEP))).mustFollow(of(first))).isTrue();

    Batch withLetter = of(first);
    withLetter.reject(EVENT, new Rejection(A, 1, Version.of(2), "unusable"));
    assertThat(of(alike).mustFollow(withLetter)).isTrue();
  }

  private static Change amend(int group, long version, Fields fields) {
    return new Change.Amend(A, group, Version.of(version), fields);
  }

  private static Batch of(Change... changes) {
    Batch batch = new Batch();
    for (Change change : changes) {
      batch.add(change, EVENT);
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
