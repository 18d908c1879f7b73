<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>wold</groupId><artifactId>wold-parent</artifactId><version>0.6.0</version></parent>
  <artifactId>wold-testing</artifactId>

  <properties>
    <skipTests>false</skipTests>
  </properties>

  <dependencies>
    <dependency><groupId>wold</groupId><artifactId>wold-tools</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
