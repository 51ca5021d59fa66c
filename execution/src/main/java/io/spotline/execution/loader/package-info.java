/** The class loader of a job's jar, and the interface of a loaded job. */
package io.spotline.execution.loader;
