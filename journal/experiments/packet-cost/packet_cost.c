// Measures the machine's CPU time per small TCP frame. Every host runs the same command at the same time:
//   packet_cost OWN_INDEX PORT CONNECTIONS_PER_PAIR PERIOD_MICROS FRAMES_PER_PERIOD SECONDS HOST...
// In each period a host reads its sockets and writes 300 bytes to the next FRAMES_PER_PERIOD connections.
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

static double get_seconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void read_counters(double *busy_seconds, double *steal_seconds, long *segment_count) {
    long ticks[8];
    char line[1024];
    FILE *file = fopen("/proc/stat", "r");
    fscanf(file, "cpu");
    for (int i = 0; i < 8; i++) fscanf(file, "%ld", &ticks[i]);
    fclose(file);
    *busy_seconds = (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]) / 100.0;
    *steal_seconds = ticks[7] / 100.0;
    file = fopen("/proc/net/snmp", "r");
    while (fgets(line, sizeof line, file)) sscanf(line, "Tcp: %*d %*d %*d %*d %*d %*d %*d %*d %*d %*d %ld", segment_count);
    fclose(file);
}

int main(int argc, char **argv) {
    int own_index = atoi(argv[1]), pair_count = atoi(argv[3]), period_micros = atoi(argv[4]);
    int frames_per_period = atoi(argv[5]), seconds = atoi(argv[6]), host_count = argc - 7, one = 1, socket_count = 0;
    static int sockets[16384];
    struct sockaddr_in own_address = {AF_INET, htons(atoi(argv[2]))};
    int listener = socket(AF_INET, SOCK_STREAM, 0), poller = epoll_create1(0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
    if (bind(listener, (void *) &own_address, sizeof own_address) || listen(listener, 4096)) return perror("listen"), 1;
    for (int i = 0; i < host_count * pair_count; i++) {
        int host = i / pair_count;
        struct addrinfo *address;
        if (host == own_index) continue;
        if (host > own_index) {
            sockets[socket_count] = accept(listener, 0, 0);
        } else {
            getaddrinfo(argv[7 + host], argv[2], &(struct addrinfo) {.ai_family = AF_INET}, &address);
            while (connect(sockets[socket_count] = socket(AF_INET, SOCK_STREAM, 0), address->ai_addr, address->ai_addrlen)) {
                close(sockets[socket_count]);
                usleep(50000);
            }
        }
        setsockopt(sockets[socket_count], IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
        epoll_ctl(poller, EPOLL_CTL_ADD, sockets[socket_count], &(struct epoll_event) {EPOLLIN, {.fd = sockets[socket_count]}});
        socket_count++;
    }
    srand(own_index);
    for (int i = socket_count - 1; i > 0; i--) {
        int other = rand() % (i + 1), descriptor = sockets[i];
        sockets[i] = sockets[other];
        sockets[other] = descriptor;
    }
    static char buffer[65536];
    struct epoll_event events[512];
    double busy[2], steal[2], start = get_seconds(CLOCK_MONOTONIC), process = get_seconds(CLOCK_PROCESS_CPUTIME_ID);
    long segments[2], frame_count = 0;
    read_counters(&busy[0], &steal[0], &segments[0]);
    for (double next = start; get_seconds(CLOCK_MONOTONIC) < start + seconds;) {
        for (int i = epoll_wait(poller, events, 512, 0); i-- > 0;) read(events[i].data.fd, buffer, sizeof buffer);
        for (int i = 0; i < frames_per_period; i++) send(sockets[frame_count++ % socket_count], buffer, 300, MSG_NOSIGNAL | MSG_DONTWAIT);
        next += period_micros / 1e6;
        double wait = next - get_seconds(CLOCK_MONOTONIC);
        if (wait > 0) usleep(wait * 1e6);
    }
    read_counters(&busy[1], &steal[1], &segments[1]);
    printf("connections=%d frames/s=%ld segments/frame=%.2f busy=%.2f steal=%.2f process=%.2f busy_us/frame=%.0f\n", socket_count,
           frame_count / seconds, (double) (segments[1] - segments[0]) / frame_count, (busy[1] - busy[0]) / seconds, (steal[1] - steal[0]) / seconds,
           (get_seconds(CLOCK_PROCESS_CPUTIME_ID) - process) / seconds, (busy[1] - busy[0]) / frame_count * 1e6);
    sleep(1);
}
