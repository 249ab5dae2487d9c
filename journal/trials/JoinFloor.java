import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;

/**
 * The least that a search would pay for each word, were long texts indexed apart: moving the word's
 * postings to the docs of the short fields. It reads no positions and no files, so it flatters.
 */
class JoinFloor {
  private static final int VOCABULARY = 60_000;
  private static final int WORDS_OF_A_TEXT = 3000;
  private static final int SAMPLED_WORDS = 200;

  public static void main(String[] arguments) {
    time(20_000, 20_000);
    time(200_000, 200_000);
    time(200_000, 4_000_000);
  }

  private static void time(int texts, int items) {
    Random random = new Random(1);
    int[] docOfText = random.ints(texts, 0, items).toArray();
    int[][] lists = new int[SAMPLED_WORDS][];
    Arrays.setAll(lists, _ -> postingsOfAWord(texts, random));
    long[] bits = new long[items / 64 + 1];
    long best = Long.MAX_VALUE;
    for (int round = 0; round < 10; round++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int[] list : lists) {
        Arrays.fill(bits, 0);
        for (int text : list) {
          bits[docOfText[text] >>> 6] |= 1L << docOfText[text];
        }
      }
      best = Math.min(best, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
    }
    System.out.printf("%d texts among %d items: %d us a word%n", texts, items, best / SAMPLED_WORDS / 1000);
  }

  /** Searches and texts both draw their words by Zipf's law. */
  private static int[] postingsOfAWord(int texts, Random random) {
    double rank = Math.pow(VOCABULARY, random.nextDouble());
    double share = 1 - Math.exp(-WORDS_OF_A_TEXT / (rank * (Math.log(VOCABULARY) + 0.577)));
    return java.util.stream.IntStream.range(0, texts).filter(_ -> random.nextDouble() < share).toArray();
  }
}
