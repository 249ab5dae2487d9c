package io.freshet.testbed.bench;

import io.freshet.cli.NodeCommand;
import io.freshet.runtime.Defence;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine;

/**
 * A node that lacks one defence. The first argument names it, and the flags of {@code node} follow.
 */
public final class UndefendedNode extends NodeCommand {
  private final Defence missing;

  private UndefendedNode(Defence missing) {
    this.missing = missing;
  }

  public static void main(String[] args) {
    UndefendedNode node = new UndefendedNode(Defence.valueOf(args[0]));
    System.exit(
        new CommandLine(node)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(Arrays.copyOfRange(args, 1, args.length)));
  }

  @Override
  protected List<String> entry() {
    return List.of(UndefendedNode.class.getName(), missing.name());
  }

  @Override
  protected Set<Defence> defences() {
    return EnumSet.complementOf(EnumSet.of(missing));
  }
}
