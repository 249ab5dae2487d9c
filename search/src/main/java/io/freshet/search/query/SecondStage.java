package io.freshet.search.query;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.freshet.search.query.request.Operator;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.NumericUtils;

/**
 * Orders the best of the merged hits by an expression. No hit leaves its tier: pins stay first, and
 * so do the items with every word. All hits get keys that sort in the new order, for the cursors.
 */
final class SecondStage {
  private static final byte RESCORED = 0;
  private static final byte AS_BEFORE = 1;

  private final Search search;
  private final double[] stack;

  SecondStage(Search search) {
    this.search = search;
    stack = new double[search.getRerank().getTermsCount()];
  }

  List<RankedItem> reorder(List<RankedItem> merged) {
    int pinned = 0;
    while (search.getPinsCount() > 0 && pinned < merged.size() && tier(merged.get(pinned)) == 0) {
      pinned++;
    }
    int end = Math.min(merged.size(), pinned + search.getRerank().getTop());
    List<RankedItem> hits = new ArrayList<>(merged.size());
    for (int place = 0; place < merged.size(); place++) {
      RankedItem hit = merged.get(place);
      hits.add(place >= pinned && place < end ? rescored(hit, place) : passedOver(hit));
    }
    // The sort is stable, so ties keep their first order, as their keys say.
    hits.subList(pinned, end)
        .sort(Comparator.comparingInt(this::tier).thenComparingDouble(hit -> -hit.getScore()));
    return hits;
  }

  private byte tier(RankedItem hit) {
    boolean hasTiers = search.getPinsCount() > 0 || search.getWords().getBest();
    return hasTiers && !search.hasVector() ? hit.getKey().byteAt(0) : 0;
  }

  private RankedItem rescored(RankedItem hit, int place) {
    float score = score(hit);
    byte[] falling = Ints.toByteArray(NumericUtils.floatToSortableInt(score) ^ Integer.MAX_VALUE);
    ByteString key = start(hit, RESCORED).concat(ByteString.copyFrom(falling));
    RankedItem.Builder rescored = hit.toBuilder().setScore(score).setKey(key.concat(hit.getKey()));
    if (search.getExplain()) {
      rescored.getExplanationBuilder().setFirstRank(place + 1).setFirstScore(hit.getScore());
    }
    return rescored.build();
  }

  private RankedItem passedOver(RankedItem hit) {
    return hit.toBuilder().setKey(start(hit, AS_BEFORE).concat(hit.getKey())).build();
  }

  private ByteString start(RankedItem hit, byte part) {
    return ByteString.copyFrom(new byte[] {tier(hit), part});
  }

  /** It is finite, since JSON has no other numbers. */
  private float score(RankedItem hit) {
    int size = 0;
    for (Term term : search.getRerank().getTermsList()) {
      if (term.hasOperator()) {
        Operator operator = Operator.valueOf(term.getOperator());
        size -= operator.operands;
        stack[size] = operator.apply(stack, size);
      } else {
        stack[size] = operand(term, hit);
      }
      size++;
    }
    return Double.isNaN(stack[0])
        ? -Float.MAX_VALUE
        : (float) Math.clamp(stack[0], -Float.MAX_VALUE, Float.MAX_VALUE) + 0f;
  }

  private double operand(Term term, RankedItem hit) {
    return switch (term.getKindCase()) {
      case VALUE_OF -> {
        double value = hit.getInputs(term.getValueOf());
        yield Double.isNaN(value) ? 0 : value;
      }
      case HAS_VALUE_OF -> Double.isNaN(hit.getInputs(term.getHasValueOf())) ? 0 : 1;
      case SCORE ->
          switch (term.getScore()) {
            case WORDS -> hit.getWordsScore();
            case COSINE -> hit.getCosine();
            default -> search.hasVector() ? hit.getScore() : hit.getWordsScore();
          };
      default -> term.getConstant();
    };
  }
}
