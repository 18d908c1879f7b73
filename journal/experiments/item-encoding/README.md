# Cost of keys, programs and evaluation

`PurchaseBenchmark.java` measures the four actions of one purchase, and large items, on the server's own classes.
[The journal](../../item-encoding.md) has the results. From the repository root, with JDK 25:

    mvn -q -pl server compile
    java -Xmx512m -XX:+UseSerialGC -cp "server/target/classes:$(find ~/.m2 -name hash4j-0.31.0.jar)" \
        journal/experiments/item-encoding/PurchaseBenchmark.java

Each figure is thread CPU time over five rounds that follow three warm-up rounds. The inputs stay in the CPU's caches,
so a running server pays more.
