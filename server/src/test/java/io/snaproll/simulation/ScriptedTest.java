package io.snaproll.simulation;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A scenario on a {@link ScriptedCluster} that reproduces one past defect. With the defect put back
 * it must fail under every seed; journal/scripted-scenarios.md lists those mutations.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ParameterizedTest(name = "seed={0}")
@ValueSource(longs = {1, 2, 3, 4, 5})
@interface ScriptedTest {}
