/**
 * What operators see of long work: the table of jobs, their progress and the time left.
 *
 * <p>The table lives in the control group. Whoever does a job reports to it, and learns from the
 * answer whether the job was cancelled. Any thread may call.
 */
package io.freshet.server.jobs;
