/**
 * Compiles a SQL script to the jar of an ordinary job, on the client. The stages are the packages
 * {@code parse}, {@code bind}, {@code optimize} and {@code codegen}, around {@code plan}.
 */
package io.spotline.sql;
