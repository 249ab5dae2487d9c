/**
 * The audit of staging against the sources that can be read back. It finds a change whose event was
 * never sent.
 *
 * <p>Each group has a {@link io.freshet.sources.audit.Check} of its kind of source, which compares
 * one page and repairs it by ordinary versioned writes. So a repair loses to any newer write, and
 * two auditors at once do no harm. One node runs a group's check in the background, and keeps its
 * place in the control group; any node runs it on request. Checks block, on virtual threads.
 */
package io.freshet.sources.audit;
