/**
 * The last hour of the cluster's figures, for the console.
 *
 * <p>Every two seconds each node takes a sample of itself ({@code Sampler}), which rides to the
 * control leader on a heartbeat. The leader makes one frame of the samples ({@code Recorder}). Each
 * member of the control group keeps the frames in memory ({@code Archive}), and copies those that
 * it lacks from the others ({@code History}).
 *
 * <p>Nothing else depends on these figures, so any of them may be lost. What was not measured is
 * marked as such, and never filled in. State belongs to the loop.
 */
package io.freshet.server.history;
