package io.freshet.cli;

import java.util.concurrent.Callable;

/**
 * A picocli command under {@code freshet}, found by {@link java.util.ServiceLoader}. It returns its
 * exit code. Every one is constructed at each start, so constructors must be cheap.
 */
public interface Subcommand extends Callable<Integer> {}
