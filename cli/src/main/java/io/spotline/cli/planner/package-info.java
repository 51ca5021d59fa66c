/** The processes in which a worker plans a jar or SQL for the leader, with the client's code. */
package io.spotline.cli.planner;
