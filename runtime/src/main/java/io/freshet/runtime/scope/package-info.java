/**
 * A part of a node that has calls, folders, timers and meters of its own, and can be ended while
 * the node goes on. Each collection but {@code default} runs in one.
 *
 * <p>Its classes follow the threading of the interfaces that they implement.
 */
package io.freshet.runtime.scope;
