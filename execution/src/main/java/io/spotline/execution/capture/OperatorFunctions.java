package io.spotline.execution.capture;

import java.util.List;

/**
 * What a job passed to one operator.
 *
 * @param functions lambdas, formats and parameters
 */
public record OperatorFunctions(String operatorName, Class<?> recordType, List<Object> functions) {}
