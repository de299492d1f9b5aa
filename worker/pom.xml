<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.freezeframe</groupId>
    <artifactId>freezeframe-parent</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>freezeframe-worker</artifactId>
  <description>The worker, which runs and freezes task processes.</description>

  <dependencies>
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-actions</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-artifact-store</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-conditions</artifactId>
    </dependency>
    <!-- Only for ninja.manifest: a dyndep file declares outputs, whose directories are created. -->
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-ninja</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.pcollections</groupId>
      <artifactId>pcollections</artifactId>
      <version>4.0.2</version>
    </dependency>
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-task-api</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <resource>
        <directory>../sdk/python/src</directory>
        <targetPath>python</targetPath>
        <includes>
          <include>freezeframe/*.py</include>
        </includes>
      </resource>
    </resources>
    <plugins>
      <!-- The process tests inspect their own JVM and have timeouts, so each gets a JVM and four cores. -->
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>0.125C</forkCount>
          <properties>
            <!-- This affects only tests with @Execution(CONCURRENT). -->
            <configurationParameters>
              junit.jupiter.execution.parallel.enabled = true
              junit.jupiter.execution.parallel.config.executor-service = worker_thread_pool
              junit.jupiter.execution.parallel.config.dynamic.factor = 0.125
              junit.jupiter.execution.parallel.config.dynamic.max-pool-size-factor = 1
            </configurationParameters>
          </properties>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
