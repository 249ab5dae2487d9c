package io.freshet.testbed.workload;

import java.util.List;

/**
 * Viewers' queries, by number: 1 to 3 words, or a vector, within one category. A tenth are sorted,
 * and a third also limit the duration.
 *
 * @param vectors whether a tenth are vector queries
 */
public record QueryStream(long seed, boolean vectors) {
  private static final int PURPOSE = -4;

  public QueryStream(long seed) {
    this(seed, true);
  }

  public Search at(long number) {
    Dice dice = new Dice(seed, number, PURPOSE);
    int tenth = dice.nextInt(10);
    String category = Catalogue.category(dice.nextInt(Catalogue.CATEGORIES));
    Integer longest = dice.percent(33) ? dice.pick(List.of(240, 1200, 2400)) : null;
    return vectors && tenth == 0
        ? new Search(
            List.of(), new Catalogue(seed).nearAnyTopic(dice), category, longest, false, true)
        : new Search(
            Vocabulary.words(dice, dice.nextInt(1, 4)), null, category, longest, tenth == 1, true);
  }
}
