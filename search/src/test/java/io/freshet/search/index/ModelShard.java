package io.freshet.search.index;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A shard as a plain map, changed at random, which gives records as an assembler does. */
final class ModelShard {
  static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog:
              fields: {title: text, creator: keyword, at: timestamp, notes: json}
            counts:
              fields: {views: long, score: double, live: boolean}
            tags:
              fields: {tags: keyword, state: keyword}
            transcript:
              fields: {words: text}
            embedding:
              fields: {vector: vector}
          """);
  static final int DIMENSIONS = 16;
  static final FieldRef TITLE = new FieldRef(0, 0);
  static final FieldRef CREATOR = new FieldRef(0, 1);
  static final FieldRef VIEWS = new FieldRef(1, 0);
  static final FieldRef SCORE = new FieldRef(1, 1);
  static final FieldRef TAGS = new FieldRef(2, 0);
  static final FieldRef STATE = new FieldRef(2, 1);
  static final FieldRef WORDS = new FieldRef(3, 0);
  static final FieldRef VECTOR = new FieldRef(4, 0);

  /** The shard at one sequence. */
  record State(long sequence, SortedMap<ItemId, ItemRecord> records) {
    /** The records changed after a sequence, without the large values that did not change. */
    List<ItemRecord> changedAfter(long from) {
      return records.values().stream()
          .filter(record -> record.row().sequence() > from)
          .map(r ->
              new ItemRecord(
                  r.id(),
                  r.visibility(),
                  r.row()
                      .withoutLargeValues()
                      .withValuesAfter(from, group -> r.row().cell(group).fields())))
          .toList();
    }
  }

  private final SortedMap<ItemId, ItemRecord> records = new TreeMap<>();
  private final Random random;
  private final int items;
  private long sequence;
  private int mostWords = 30;

  ModelShard(Random random, int items) {
    this.random = random;
    this.items = items;
  }

  /** From now on about half of the transcripts are long enough to be indexed apart. */
  ModelShard withLongTexts() {
    mostWords = 3000;
    return this;
  }

  State change(int changes) {
    for (long end = sequence + changes; sequence < end; ) {
      ItemId id = ItemId.of("item-" + random.nextInt(random.nextBoolean() ? 5 : items));
      ItemRecord held = records.getOrDefault(id, new ItemRecord(id, Visibility.HIDDEN, Row.EMPTY));
      sequence++;
      if (held.visibility() != Visibility.DELETED) {
        records.put(id, changed(held));
      } else if (random.nextInt(3) == 0) {
        records.put(id, changed(new ItemRecord(id, Visibility.HIDDEN, emptied())));
      }
    }
    return new State(sequence, new TreeMap<>(records));
  }

  /** What a view gives for the record. */
  static @Nullable ItemRecord served(ItemRecord record) {
    return record.visibility() == Visibility.DELETED ? null : record;
  }

  /** The row with which an id starts again. */
  private Row emptied() {
    Row row = Row.EMPTY;
    for (int group = 0; group < CONFIGURATION.groups().size(); group++) {
      row = row.with(new Cell(group, sequence, null, null, false, 0, null));
    }
    return row;
  }

  private ItemRecord changed(ItemRecord held) {
    Version version = Version.of(sequence);
    if (held.id().toString().length() > "item-0".length() && random.nextInt(30) == 0) {
      return new ItemRecord(held.id(), Visibility.DELETED, Row.tombstone(sequence, version));
    }
    int group = random.nextInt(CONFIGURATION.groups().size());
    Fields old = held.row().cell(group).fields();
    Fields value = old != null && random.nextInt(8) == 0 ? old : value(group, old);
    Cell cell =
        random.nextInt(12) == 0
            ? new Cell(group, sequence, null, version, false, 0, null)
            : new Cell(group, sequence, version, null, false, 0, value);
    Visibility visibility = random.nextInt(6) == 0 ? Visibility.HIDDEN : Visibility.VISIBLE;
    return new ItemRecord(held.id(), visibility, held.row().with(cell));
  }

  private Fields value(int group, @Nullable Fields old) {
    Object[] values =
        switch (group) {
          case 0 ->
              new Object[] {
                text(6), "c" + skewed(300), Instant.ofEpochSecond(random.nextInt()), "{}"
              };
          case 1 -> new Object[] {number(), random.nextDouble(-1, 1), random.nextBoolean()};
          case 2 ->
              new Object[] {
                Stream.generate(this::word).limit(random.nextInt(12)).toList(), "s" + skewed(3)
              };
          case 3 -> new Object[] {text(mostWords)};
          default -> {
            float[] vector = new float[DIMENSIONS];
            vector[0] = random.nextInt(1000) - 500;
            vector[1] = 200;
            yield new Object[] {vector};
          }
        };
    for (int field = 0; field < values.length; field++) {
      switch (random.nextInt(10)) {
        case 0 -> values[field] = null;
        case 1, 2 -> values[field] = old == null ? null : old.get(field);
        default -> {}
      }
    }
    return Fields.of(values);
  }

  long number() {
    return switch (random.nextInt(20)) {
      case 0 -> Long.MIN_VALUE;
      case 1 -> Long.MAX_VALUE;
      default -> random.nextInt(-20, 100);
    };
  }

  String word() {
    return "w" + skewed(400);
  }

  private String text(int maxWords) {
    return Stream.generate(this::word)
        .limit(random.nextInt(maxWords + 1))
        .collect(Collectors.joining(" "));
  }

  int skewed(int bound) {
    return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
  }
}
