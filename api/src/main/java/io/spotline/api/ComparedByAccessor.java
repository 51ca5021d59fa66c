package io.spotline.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Makes a key contain the result of a component's accessor instead of its field. The field can then
 * hold details that a shuffle keeps, but that affect neither equality nor order.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface ComparedByAccessor {}
