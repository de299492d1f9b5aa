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

  <artifactId>freezeframe-coordinator</artifactId>
  <description>The replicated coordinator.</description>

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
      <artifactId>freezeframe-artifact-store</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-conditions</artifactId>
    </dependency>
    <!-- Only for ninja.manifest: the leader reads the dyndep files that tasks write. -->
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-ninja</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-web</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>dev.freezeframe</groupId>
      <artifactId>freezeframe-workflow</artifactId>
    </dependency>
    <dependency>
      <groupId>com.alipay.sofa</groupId>
      <artifactId>jraft-core</artifactId>
      <version>1.4.1</version>
      <!-- The coordinator supplies its own transport and log storage. -->
      <exclusions>
        <exclusion>
          <groupId>com.alipay.sofa</groupId>
          <artifactId>bolt</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.rocksdb</groupId>
          <artifactId>rocksdbjni</artifactId>
        </exclusion>
        <exclusion>
          <groupId>net.java.dev.jna</groupId>
          <artifactId>jna</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.snakeyaml</groupId>
      <artifactId>snakeyaml-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>org.eclipse.jetty</groupId>
      <artifactId>jetty-server</artifactId>
      <version>12.1.15</version>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-core</artifactId>
      <version>${prometheus.version}</version>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
      <version>${prometheus.version}</version>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-instrumentation-jvm</artifactId>
      <version>${prometheus.version}</version>
    </dependency>
  </dependencies>
</project>
