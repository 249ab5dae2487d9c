/**
 * The Quillmarket workload. Every change, value and query is a pure function of the seed and its
 * own number, so nothing is stored, any answer can be checked, and any machine can make any part.
 * All classes are immutable and safe for any thread.
 */
package io.freshet.testbed.workload;
