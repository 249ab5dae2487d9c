package io.freshet.testbed.queries;

import com.google.common.base.Splitter;
import io.freshet.model.InvalidInputException;
import io.freshet.testbed.workload.Dice;
import io.freshet.testbed.workload.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Real text for the catalogue: the names and summaries in a Debian list of packages. */
record PackageList(List<String> names, List<String> summaries) {
  private static final String NAME = "Package: ";
  private static final String SUMMARY = "Description: ";

  static PackageList read(Path file) throws IOException {
    PackageList list = new PackageList(new ArrayList<>(), new ArrayList<>());
    String name = "";
    for (String line : Files.readAllLines(file)) {
      if (line.startsWith(NAME)) {
        name = line.substring(NAME.length());
      } else if (line.startsWith(SUMMARY) && line.length() > SUMMARY.length()) {
        list.names.add(name);
        list.summaries.add(line.substring(SUMMARY.length()));
      }
    }
    if (list.names.isEmpty()) {
      throw new InvalidInputException(file + " has no packages; make it with: apt-cache dumpavail");
    }
    return list;
  }

  /** Each package is the title and the description of many items, which have no other text. */
  Object[] replaceText(Write write, List<Object> values) {
    Object[] fields = values.toArray();
    switch (write.group()) {
      case CATALOG -> {
        int place = Math.floorMod(write.item() + write.version(), names.size());
        fields[0] = names.get(place);
        fields[1] = summaries.get(place);
      }
      case CREATOR, TRANSCRIPT -> fields[0] = "";
      default -> {}
    }
    return fields;
  }

  /** Words of one summary, so that each is drawn as often as it is used. */
  List<String> words(Dice dice, int count) {
    List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(dice.pick(summaries));
    List<String> drawn = new ArrayList<>();
    while (drawn.size() < count) {
      drawn.add(dice.pick(words).replace("\"", ""));
    }
    return drawn;
  }
}
