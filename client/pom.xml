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

  <artifactId>freezeframe-client</artifactId>
  <description>The Java client of the HTTP API.</description>

  <dependencies>
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-actions</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-workflow</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.httpcomponents.core5</groupId>
      <artifactId>httpcore5</artifactId>
      <version>5.4.4</version>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-compress</artifactId>
      <version>1.28.0</version>
    </dependency>
    <dependency>
      <groupId>org.tukaani</groupId>
      <artifactId>xz</artifactId>
      <version>1.10</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
