/**
 * What a trial records: the test data, the requests and their answers. A value is a function of its
 * item and version, so an answer can be judged without knowing which write made it. All of it is
 * immutable.
 */
package io.freshet.testbed.faults.history;
