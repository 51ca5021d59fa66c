/** Fixtures that the tests of several modules share. Not part of the distribution. */
package io.spotline.testsupport;
