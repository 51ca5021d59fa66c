package io.spotline.coordinator.upgrade;

import io.spotline.protocol.message.JobSubmitted;

/** An unfinished job whose records an earlier release has computed. */
record EarlierJob(JobSubmitted submission, JarReferences code) {}
