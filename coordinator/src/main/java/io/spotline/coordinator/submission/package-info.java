/**
 * Validates submissions, stores their jars and pins their inputs. It loads no class from a jar. The
 * limits are in {@link io.spotline.coordinator.submission.SizeLimits}.
 */
package io.spotline.coordinator.submission;
