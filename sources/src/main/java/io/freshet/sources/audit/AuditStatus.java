package io.freshet.sources.audit;

import org.jspecify.annotations.Nullable;

/**
 * A group's background audit against its source, for status and metrics. The counts are of all its
 * passes.
 *
 * @param sincePassMs since the last whole pass ended, or the first began
 * @param lastRepaired the id of the last item or parent that it repaired
 * @param problem what went wrong with the last page
 */
public record AuditStatus(
    String group,
    long passes,
    long sincePassMs,
    long compared,
    long unchecked,
    long repaired,
    @Nullable String lastRepaired,
    @Nullable String problem) {}
