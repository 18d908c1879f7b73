package wold.placement.map;

/** The origin of a client's change of the cluster map. {@code arrivalMillis} is its request's stamp in cluster time. */
public record Requester(AccessKey accessKey, long arrivalMillis) {}
