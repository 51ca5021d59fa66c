/** Billing, forecasts, stall reasons and the reports that users see. */
package io.spotline.scheduler.report;
