/** Workers that speak the control protocol but compute nothing, to measure a real leader. */
package io.spotline.testbed.load;
