// Measures what a paced loop pays for its frames. Each of HOST... runs it with its own INDEX, at the same time.
// Usage: paced_mesh INDEX PORT SECONDS PERIOD_MICROS FRAMES_PER_PERIOD FRAME_BYTES CONGESTION_CONTROL HOST...
// Clock offsets cancel in the mean of all hosts' delay_micros.
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

static long get_micros(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static void read_ticks(long *idle_ticks, long *steal_ticks) {
    FILE *file = fopen("/proc/stat", "r");
    if (fscanf(file, "cpu %*d %*d %*d %ld %*d %*d %*d %ld", idle_ticks, steal_ticks) != 2) exit(1);
    fclose(file);
}

int main(int argc, char **argv) {
    int own_index = atoi(argv[1]), seconds = atoi(argv[3]), period_micros = atoi(argv[4]);
    int frames_per_period = atoi(argv[5]), frame_bytes = atoi(argv[6]), peer_count = argc - 9, enabled = 1;
    int sockets[256], poller = epoll_create1(0), listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(argv[2]))};
    setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, argv[7], strlen(argv[7]));
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 256)) return 1;
    for (int index = 0; index < peer_count; index++) {
        if (index < own_index) {
            struct addrinfo *peer, hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
            if (getaddrinfo(argv[8 + index], argv[2], &hints, &peer)) return 1;
            sockets[index] = socket(AF_INET, SOCK_STREAM, 0);
            setsockopt(sockets[index], IPPROTO_TCP, TCP_CONGESTION, argv[7], strlen(argv[7]));
            while (connect(sockets[index], peer->ai_addr, peer->ai_addrlen)) usleep(20000);
        } else {
            sockets[index] = accept(listener, NULL, NULL);
        }
        setsockopt(sockets[index], IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
        epoll_ctl(poller, EPOLL_CTL_ADD, sockets[index], &(struct epoll_event){EPOLLIN, {.fd = sockets[index]}});
    }
    static long frame[8192];
    long start_micros = get_micros(CLOCK_REALTIME) + 1000000, end_micros = start_micros + seconds * 1000000L;
    long delay_sum_micros = 0, received_count = 0, cpu_micros = 0, idle_ticks[2], steal_ticks[2];
    for (long next_index = own_index, now_micros; (now_micros = get_micros(CLOCK_REALTIME)) < end_micros;) {
        if (cpu_micros == 0 && now_micros >= start_micros) {
            delay_sum_micros = received_count = 0;
            cpu_micros = get_micros(CLOCK_PROCESS_CPUTIME_ID);
            read_ticks(idle_ticks, steal_ticks);
        }
        struct epoll_event events[256];
        for (int index = epoll_wait(poller, events, 256, 0) - 1; index >= 0; index--) {
            while (recv(events[index].data.fd, frame, frame_bytes, MSG_DONTWAIT) == frame_bytes) {
                delay_sum_micros += get_micros(CLOCK_REALTIME) - frame[0];
                received_count++;
            }
        }
        frame[0] = get_micros(CLOCK_REALTIME);
        for (int count = 0; count < frames_per_period; count++) {
            send(sockets[next_index++ % peer_count], frame, frame_bytes, MSG_DONTWAIT | MSG_NOSIGNAL);
        }
        long remaining_micros = now_micros + period_micros - get_micros(CLOCK_REALTIME);
        if (remaining_micros > 0) usleep(remaining_micros);
    }
    read_ticks(idle_ticks + 1, steal_ticks + 1);
    printf("%s,%s,%s,%s frames_per_s=%ld delay_micros=%ld own_percent=%ld idle_percent=%ld steal_percent=%ld\n", argv[4],
           argv[5], argv[6], argv[7], received_count / seconds, delay_sum_micros / received_count,
           (get_micros(CLOCK_PROCESS_CPUTIME_ID) - cpu_micros) / seconds / 10000,
           (idle_ticks[1] - idle_ticks[0]) / seconds, (steal_ticks[1] - steal_ticks[0]) / seconds);
}
