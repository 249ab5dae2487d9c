/**
 * Failures of the design that appear only at scale, as scenarios of {@code freshet bench}.
 *
 * <p>Each blocks its thread while the live traffic runs on others, and then judges the run. One
 * that names a defence must fail without it.
 */
package io.freshet.testbed.scenario;
