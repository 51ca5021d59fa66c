/** Groups of options that several commands share, as picocli mixins, and their value parsers. */
package io.spotline.cli.option;
