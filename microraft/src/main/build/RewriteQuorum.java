import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import java.io.File;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Unpacks MicroRaft's jar, and makes its quorum for commits and reads the one for elections.
 *
 * <p>The library commits with half of an even number of voters. That half need not overlap a
 * majority of the next membership, so two leaders can commit during a move. See
 * journal/true-majority.md. The arguments are a class path with the jar, and the output folder.
 */
final class RewriteQuorum {
  private static final String STATE_FILE = "io/microraft/impl/state/RaftState.class";
  private static final ClassDesc STATE = ClassDesc.of("io.microraft.impl.state.RaftState");
  private static final String COMMIT_QUORUM = "logReplicationQuorumSize";
  private static final String ELECTION_QUORUM = "leaderElectionQuorumSize";

  /** A new field that brings the fault back, so that the simulator can show that it finds it. */
  private static final String UNSAFE = "halfMayCommit";

  public static void main(String[] arguments) throws IOException {
    Path jar =
        Stream.of(arguments[0].split(File.pathSeparator))
            .map(Path::of)
            .filter(path -> path.getFileName().toString().matches("microraft-.*\\.jar"))
            .findFirst()
            .orElseThrow();
    try (ZipFile zip = new ZipFile(jar.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        if (entry.getName().endsWith(".class")) {
          byte[] bytes = zip.getInputStream(entry).readAllBytes();
          write(
              Path.of(arguments[1], entry.getName()),
              entry.getName().equals(STATE_FILE) ? rewrite(bytes) : bytes);
        }
      }
    }
  }

  private static byte[] rewrite(byte[] original) {
    ClassFile files = ClassFile.of();
    return files.transformClass(
        files.parse(original),
        ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString(COMMIT_QUORUM), new ReturnMajority())
            .andThen(
                ClassTransform.endHandler(
                    type -> type.withField(UNSAFE, CD_boolean, ClassFile.ACC_PUBLIC))));
  }

  /** Begins the method with {@code if (!halfMayCommit) return leaderElectionQuorumSize();}. */
  private static final class ReturnMajority implements CodeTransform {
    @Override
    public void atStart(CodeBuilder code) {
      code.aload(0)
          .getfield(STATE, UNSAFE, CD_boolean)
          .ifThen(
              Opcode.IFEQ,
              safe ->
                  safe.aload(0)
                      .invokevirtual(STATE, ELECTION_QUORUM, MethodTypeDesc.of(CD_int))
                      .ireturn());
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(element);
    }
  }

  /** An unchanged file keeps its time, or Maven would compile every later module again. */
  private static void write(Path file, byte[] bytes) throws IOException {
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), bytes)) {
      Files.createDirectories(file.getParent());
      Files.write(file, bytes);
    }
  }
}
