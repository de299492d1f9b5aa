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

  <artifactId>freezeframe-actions</artifactId>
  <description>What a task observed, and whether its result is valid for a view of files.</description>

  <dependencies>
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-files</artifactId>
    </dependency>
  </dependencies>
</project>
