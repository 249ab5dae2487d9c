package io.freshet.control;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import java.util.regex.Pattern;

/**
 * Names one collection. A later collection of the same name has another number.
 *
 * @param number the version of the layout that made it; 0 for {@code default}
 */
public record CollectionId(long number, String name) {
  public static final CollectionId DEFAULT = new CollectionId(0, "default");

  /** How many a cluster may have, with {@code default}. */
  public static final int MOST = 64;

  /** Within a data folder, and among the keys of the metadata. */
  public static final String FOLDERS = "collections";

  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9_-]{0,63}");

  /** Gives the name back, or refuses one that no collection may have. */
  public static String checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new InvalidInputException(
          "the name of a collection must be 1 to 64 lower-case letters, digits, '_' or '-', and begin with a letter or a digit, not "
              + Names.quote(name));
    }
    return name;
  }

  public boolean isDefault() {
    return number == 0;
  }

  /** Where the files and the metadata of a collection other than {@code default} lie. */
  public static String folderOf(long number) {
    return FOLDERS + "/" + number;
  }

  /** What its keys of the metadata begin with. */
  public String metadataPrefix() {
    return isDefault() ? "" : folderOf(number) + "/";
  }

  /**
   * Its id among the collections of all clusters. Raft groups, slots and consumer groups carry it.
   */
  public String idIn(String cluster) {
    return isDefault() ? cluster : cluster + "-c" + number;
  }

  /** Whether {@link #idIn} gave this for a collection other than {@code default}. */
  public static boolean isOfAnother(String id) {
    return id.matches(".*-c[0-9]+");
  }

  /** A sentence about this collection, for a list that also has sentences about the others. */
  public String about(String sentence) {
    return isDefault() ? sentence : "collection " + name + ": " + sentence;
  }
}
