/** Registrations, reports, drains and losses of workers. */
package io.spotline.scheduler.membership;
