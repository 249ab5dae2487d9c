package io.freshet.search.query.aggregate;

import static java.util.Objects.requireNonNull;

import io.freshet.search.index.KeywordReader;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.StoredKeywords;
import io.freshet.search.query.wire.ValueSource;
import java.util.Arrays;
import java.util.HashSet;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A field's distinct keywords for each item, as numbers that hold in all of a node's shards. */
final class KeywordColumn extends Column {
  private static final int BYTES_PER_KEYWORD = 16;
  private static final int UNWANTED = -1;

  private final ValueSource source;

  /** Null if keywords are only counted, and so all get the number 0. */
  private final @Nullable Predicate<BytesRef> isWanted;

  private final Room room;
  private final BytesRefHash known = new BytesRefHash();

  /** By its number in the shard's table, two more than a keyword's own; 0 until it is met. */
  private int[] byTableNumber = {};

  private @Nullable KeywordReader table;
  private @Nullable StoredKeywords stored;
  private @Nullable FixedBitSet lacking;

  /** Once it is set, no further keyword is numbered. */
  private boolean isClosed;

  KeywordColumn(ValueSource source, @Nullable Predicate<BytesRef> isWanted, Room room) {
    super(room);
    this.source = source;
    this.isWanted = isWanted;
    this.room = room;
  }

  /** From now on it gives only the keywords that have a number. */
  void close() {
    isClosed = true;
  }

  int numberOf(BytesRef keyword) {
    if (isWanted == null) {
      return 0;
    }
    if (isClosed || !isWanted.test(keyword)) {
      return isClosed ? known.find(keyword) : UNWANTED;
    }
    int number = known.add(keyword);
    if (number >= 0) {
      room.take(BYTES_PER_KEYWORD + keyword.length);
    }
    return number < 0 ? ~number : number;
  }

  BytesRef keyword(long number) {
    return known.get((int) number, new BytesRef());
  }

  @Override
  void enter(Matches matches, int shard) {
    SearchView view = requireNonNull(matches.views().get(shard));
    table = matches.mayUseTable(view, ref(source)) ? view.keywords(ref(source)) : null;
    stored = view.storedKeywords(ref(source));
    Arrays.fill(byTableNumber, 0);
    if (source.hasLacksValue()) {
      lacking = passing(source.getLacksValue(), matches, shard, lacking);
    }
  }

  @Override
  void read(int[] ordinals, int count) {
    size = 0;
    if (table != null) {
      table.read(ordinals, count);
      byTableNumber = room.grow(byTableNumber, table.numberLimit());
    }
    for (int i = 0, index = 0; i < count; i++) {
      if (table != null) {
        for (; index < table.end(i); index++) {
          addWanted(i, translate(table, table.number(index)));
        }
      } else if (stored != null) {
        for (String keyword : new HashSet<>(stored.valuesOf(ordinals[i]))) {
          addWanted(i, numberOf(new BytesRef(keyword)));
        }
      }
      if (lacking != null && lacking.get(ordinals[i])) {
        addWanted(i, numberOf(new BytesRef(source.getMissingKeyword())));
      }
    }
  }

  private int translate(KeywordReader from, int number) {
    if (byTableNumber[number] == 0) {
      byTableNumber[number] = 2 + numberOf(from.value(number));
    }
    return byTableNumber[number] - 2;
  }

  private void addWanted(int item, int number) {
    if (number != UNWANTED) {
      add(item, number);
    }
  }
}
