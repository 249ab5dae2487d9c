package io.freshet.testbed.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.level.Release;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/** Builds other releases than this one, from this tree's sources and the edits below. */
public final class OtherRelease {
  static final int NEXT_LEVEL = Release.THIS.newestLevel() + 1;

  /** What a node prints when it first meets each. */
  static final String READ_NEW_ENTRY = "read a log entry of the next level";

  static final String HEARD_NEW_MESSAGE = "heard a message of the next level";

  private final Map<Path, String> sources = new LinkedHashMap<>();

  private OtherRelease() {}

  /** Gives the class path of a release that founds its clusters at the level before this one's. */
  public static String former(Path folder) throws IOException {
    OtherRelease former = new OtherRelease();
    former.replace(
        source("runtime", "level/Release"), "NEWEST_LEVEL = \\d+", "NEWEST_LEVEL = OLDEST_LEVEL");
    return former.compile(Files.createDirectories(folder));
  }

  /**
   * Gives the class path of a release that could follow this one. Its new level has a log format
   * and a message that this release cannot read.
   */
  static String next(Path folder) throws IOException {
    OtherRelease next = new OtherRelease();
    next.addLevel();
    next.changeLogFormat();
    next.changeIndexFormat();
    next.changeMessage();
    return next.compile(Files.createDirectories(folder));
  }

  private void addLevel() throws IOException {
    Path file = source("runtime", "level/Release");
    replace(file, "NEWEST_LEVEL = \\d+", "NEWEST_LEVEL = " + NEXT_LEVEL);
    replace(file, "Release.class.getPackage\\(\\).getImplementationVersion\\(\\)", "\"next\"");
  }

  /** An entry begins with a zero, which no protocol buffer does. The store's version rises too. */
  private void changeLogFormat() throws IOException {
    Path file = source("staging", "shard/ShardFormat");
    addVersion(file);
    replace(
        file,
        "return (entry.setFormat.*);",
        """
        ByteString plain = $1;
        return entry.getFormat() < VERSION ? plain : ByteString.copyFrom(new byte[1]).concat(plain);
        """);
    replace(file, "entryOf\\(ByteString (\\w+)\\) \\{", "$0 $1 = unwrapped($1);");
    addMembers(
        file,
        READ_NEW_ENTRY,
        """
        private static ByteString unwrapped(ByteString entry) {
          return entry.byteAt(0) == 0 ? noted(entry.substring(1)) : entry;
        }
        """);
  }

  private void changeIndexFormat() throws IOException {
    addVersion(source("search", "index/CheckpointFile"));
  }

  /** The call that every search and every release makes gets another name and another body. */
  private void changeMessage() throws IOException {
    Path file = source("control", "cut/KeeperService");
    replace(
        file,
        "env.rpc\\(\\).serve\\(CALL,",
        """
        LEVELS.put(env.rpc(), env.level());
        env.rpc().serve(WRAPPED, (_, call) -> completedFuture(answer(unwrapped(call))));
        $0\
        """);
    replace(
        file,
        "return rpc.call\\((.*), CALL, call.build\\(\\), TIMEOUT\\);",
        """
        if (LEVELS.get(rpc).current() >= %d) {
          return rpc.call($1, WRAPPED, BytesValue.of(call.build().toByteString()), TIMEOUT);
        }
        $0\
        """
            .formatted(NEXT_LEVEL));
    replace(file, "import io", "import com.google.protobuf.*;\n$0");
    addMembers(
        file,
        HEARD_NEW_MESSAGE,
        """
        private static final Rpc.Method<BytesValue, KeeperReply> WRAPPED =
            new Rpc.Method<>("cut.wrapped", BytesValue.parser(), KeeperReply.parser());
        private static final Map<Rpc, io.freshet.runtime.level.Level> LEVELS =
            new java.util.concurrent.ConcurrentHashMap<>();

        private static KeeperCall unwrapped(BytesValue call) {
          try {
            return noted(KeeperCall.parseFrom(call.getValue()));
          } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
          }
        }
        """);
  }

  private void addVersion(Path file) throws IOException {
    replace(file, " VERSION = \\d+", "$0 + 1");
    replace(
        file, "(ByLevel.of\\([^;]*)VERSION\\)", "$1VERSION - 1).from(" + NEXT_LEVEL + ", VERSION)");
  }

  private void addMembers(Path file, String note, String members) throws IOException {
    String noting =
        """
        private static boolean noted;

        private static <T> T noted(T value) {
          if (!noted) {
            noted = true;
            System.out.println("%s");
          }
          return value;
        }
        """
            .formatted(note);
    replace(file, "}\\s*\\z", members + noting + "}");
  }

  private static Path source(String module, String name) {
    return Path.of("..", module, "src/main/java/io/freshet", module, name + ".java");
  }

  private void replace(Path file, String pattern, String replacement) throws IOException {
    String text = sources.containsKey(file) ? sources.get(file) : Files.readString(file);
    assertThat(text).as("%s, which this test edits", file).containsPattern(pattern);
    sources.put(file, text.replaceFirst(pattern, replacement));
  }

  private String compile(Path folder) throws IOException {
    String own = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", own, "-d", folder.toString()));
    for (var source : sources.entrySet()) {
      Path copy = folder.resolve(source.getKey().getFileName());
      arguments.add(Files.writeString(copy, source.getValue()).toString());
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .as("the compiler's exit code")
        .isZero();
    return folder + File.pathSeparator + own;
  }
}
