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

  <artifactId>freezeframe-task-api</artifactId>
  <description>The library that Java tasks use.</description>

  <properties>
    <!-- Tasks run on their own JDK, which may be older than the worker's. -->
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
      <version>1.0.1</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <sourceDirectory>../sdk/java/src/main/java</sourceDirectory>
  </build>
</project>
