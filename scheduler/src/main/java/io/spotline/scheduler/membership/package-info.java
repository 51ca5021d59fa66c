/** Registrations, reports, drains, quarantines and losses of workers. */
package io.spotline.scheduler.membership;
