/** Billing, forecasts and the reports that users see. */
package io.spotline.scheduler.accounting;
