/** Failures of the design that appear only at scale, as scenarios of {@code freshet bench}. */
package io.freshet.testbed.scenario;
