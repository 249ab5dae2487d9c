/**
 * Finds the values whose rows a source no longer has, though it stated no delete, and withdraws
 * them. A reload or a truncation gives the {@link io.freshet.sources.reload.Evidence}, and one
 * {@link io.freshet.sources.reload.Sweep} acts on it. Everything here blocks.
 */
package io.freshet.sources.reload;
