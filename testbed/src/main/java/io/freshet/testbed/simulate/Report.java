package io.freshet.testbed.simulate;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a run went.
 *
 * @param digest equal for two runs only if they sent the same messages at the same times
 * @param violation the first check that did not hold, if any
 */
public record Report(
    Trial trial,
    Duration simulated,
    long steps,
    long writes,
    long reads,
    String digest,
    @Nullable Violation violation) {}
