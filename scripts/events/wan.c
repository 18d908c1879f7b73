/*
 * Carries IP packets between the tun devices wan0, wan1 and wan2, with round trips of 40, 60 and 80 ms.
 * Usage: wan LOSS_FILE. The file holds one double for each site: the probability that a packet from or to it is lost.
 * The third byte of a packet's destination address is the index of its site.
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <math.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { SITE_COUNT = 3, MTU = 1500, QUEUE_CAPACITY = 1 << 15, BATCH_SIZE = 64, IDLE_MICROS = 200, SITE_OFFSET = 18 };
static const int DELAY_MILLIS[SITE_COUNT][SITE_COUNT] = {{0, 20, 30}, {20, 0, 40}, {30, 40, 0}};

struct packet {
    int64_t due_nanos;
    ssize_t length;
    uint8_t bytes[MTU];
};

/* The delay of one direction is constant, so its packets are due in the order of their arrival. */
struct queue {
    uint64_t head, tail;
    struct packet packets[QUEUE_CAPACITY];
};

static struct queue queues[SITE_COUNT][SITE_COUNT];
static int devices[SITE_COUNT];
static const volatile double *loss_probabilities;

static int64_t get_nanos(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

/* Returns the number of packets that were read. */
static int receive_packets(int source, unsigned short *random_state) {
    struct packet packet;
    int packet_count = 0;
    while (packet_count < BATCH_SIZE && (packet.length = read(devices[source], packet.bytes, MTU)) > 0) {
        packet_count++;
        int destination = packet.bytes[SITE_OFFSET];
        if (packet.bytes[0] >> 4 != 4 || destination >= SITE_COUNT) continue;
        if (erand48(random_state) < fmax(loss_probabilities[source], loss_probabilities[destination])) continue;
        struct queue *queue = &queues[source][destination];
        if (queue->tail - queue->head == QUEUE_CAPACITY) errx(1, "the queue from site=%d to site=%d is full", source, destination);
        packet.due_nanos = get_nanos() + DELAY_MILLIS[source][destination] * 1000000LL;
        queue->packets[queue->tail++ % QUEUE_CAPACITY] = packet;
    }
    return packet_count;
}

static void deliver_due_packets(struct queue *queue, int device) {
    for (int64_t now_nanos = get_nanos(); queue->head < queue->tail; queue->head++) {
        struct packet *packet = &queue->packets[queue->head % QUEUE_CAPACITY];
        if (packet->due_nanos > now_nanos) return;
        if (write(device, packet->bytes, packet->length) < 0) err(1, "cannot write a packet of length=%zd", packet->length);
    }
}

static void *forward_packets(void *argument) {
    int source = (intptr_t) argument;
    unsigned short random_state[3] = {source, getpid(), get_nanos()};
    for (;;) {
        if (receive_packets(source, random_state) < BATCH_SIZE) usleep(IDLE_MICROS);
        for (int destination = 0; destination < SITE_COUNT; destination++) {
            deliver_due_packets(&queues[source][destination], devices[destination]);
        }
    }
    return NULL;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 2) errx(2, "usage: wan LOSS_FILE");
    loss_probabilities = mmap(NULL, SITE_COUNT * sizeof(double), PROT_READ, MAP_SHARED, open(arguments[1], O_RDONLY), 0);
    if (loss_probabilities == MAP_FAILED) err(1, "cannot map loss_file=%s", arguments[1]);
    for (int site = 0; site < SITE_COUNT; site++) {
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
        snprintf(request.ifr_name, IFNAMSIZ, "wan%d", site);
        devices[site] = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        if (devices[site] < 0 || ioctl(devices[site], TUNSETIFF, &request) < 0) err(1, "cannot create device=%s", request.ifr_name);
    }
    for (intptr_t site = 0; site < SITE_COUNT; site++) {
        pthread_t thread;
        if (pthread_create(&thread, NULL, forward_packets, (void *) site)) errx(1, "cannot start the thread of site=%d", (int) site);
    }
    puts("ready");
    fflush(stdout);
    pause();
}
