// Decodes a pushed stream with libavcodec, under seccomp, into memory that it shares with its tiler.
//
//     cc -O2 decoder.c -o decoder -lavformat -lavcodec -lavutil -lswscale -lswresample -lpthread
//     decoder matroska|mpegts THREADS <STREAM 3<>MEMORY >NUT 2>DESCRIPTIONS
//
// It writes what ffmpeg would, but a picture's packet holds only its length and its place in the memory. The byte
// before that place is 1 until the tiler has read it. Sound is decoded as it comes, and never waits for a picture.
// H.264 without reordering leaves as soon as its last row is whole, and not when frame threads let it go.
#define _GNU_SOURCE
#include <errno.h>
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
#include <libavutil/imgutils.h>
#include <libavutil/pixdesc.h>
#include <libswresample/swresample.h>
#include <libswscale/swscale.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stddef.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { SLOTS = 48, SLOT_BYTES = 52 << 20, HEAD_BYTES = 4096, MAX_LENT = 2, QUEUE = 8, OFFSET_S = 1000 };

struct slot {
    atomic_int is_decoders;
    // Whether its picture is whole, and whether it has been announced.
    int is_whole, is_told;
    int64_t pts;
    int width, height, is_key;
};

static uint8_t *memory;
static struct slot slots[SLOTS];
static AVFormatContext *output;
static AVCodecContext *pictures;
static AVRational tick;
static pthread_mutex_t output_lock = PTHREAD_MUTEX_INITIALIZER, order_lock = PTHREAD_MUTEX_INITIALIZER;
// The slots whose pictures may leave early, in the order in which they were begun.
static int begun[SLOTS];
static unsigned oldest, newest;

static pthread_mutex_t queue_lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t queue_changed = PTHREAD_COND_INITIALIZER;
static AVPacket *queue[QUEUE];
static unsigned queued, taken;

static uint8_t *samples_of(int slot) { return memory + (size_t)slot * SLOT_BYTES + HEAD_BYTES; }

static atomic_uchar *is_lent(int slot) { return (atomic_uchar *)samples_of(slot) - 1; }

// -1 for a picture that is in libavcodec's own memory.
static int slot_at(const uint8_t *data) {
    size_t offset = data - memory;
    return offset < (size_t)SLOTS * SLOT_BYTES ? (int)(offset / SLOT_BYTES) : -1;
}

static int take_slot(void) {
    for (int slot = 0;; slot = (slot + 1) % SLOTS) {
        int is_taken = 0;
        if (!*is_lent(slot) && atomic_compare_exchange_strong(&slots[slot].is_decoders, &is_taken, 1)) {
            *is_lent(slot) = 1;
            slots[slot].is_whole = slots[slot].is_told = 0;
            return slot;
        }
        if (slot == SLOTS - 1) usleep(1000);
    }
}

static void free_slot(void *unused, uint8_t *data) { slots[slot_at(data)].is_decoders = 0; }

static void emit(int track, int64_t pts, void *bytes, int len) {
    AVRational base = output->streams[track]->time_base;
    AVPacket packet = {.data = bytes, .size = len, .stream_index = track, .flags = AV_PKT_FLAG_KEY};
    packet.pts = packet.dts = av_rescale_q(pts, tick, base) + OFFSET_S * (int64_t)base.den / base.num;
    pthread_mutex_lock(&output_lock);
    av_write_frame(output, &packet);
    avio_flush(output->pb);
    pthread_mutex_unlock(&output_lock);
    if (output->pb->error) _exit(1);
}

static void announce(int nth) {
    struct slot *slot = &slots[nth];
    fprintf(stderr, "[info] sar:%d/%d s:%dx%d i:P iskey:%d \n", pictures->sample_aspect_ratio.num,
            pictures->sample_aspect_ratio.den, slot->width, slot->height, slot->is_key);
    fprintf(stderr, "[info] color_range:tv color_space:%s color_primaries:%s color_trc:%s\n",
            av_color_space_name(pictures->colorspace), av_color_primaries_name(pictures->color_primaries),
            av_color_transfer_name(pictures->color_trc));
    int len = av_image_get_buffer_size(AV_PIX_FMT_YUV420P, slot->width, slot->height, 1);
    uint64_t place[2] = {len, samples_of(nth) - memory};
    slot->is_told = 1;
    emit(0, slot->pts, place, sizeof place);
}

static void finish(int slot) {
    pthread_mutex_lock(&order_lock);
    slots[slot].is_whole = 1;
    while (oldest != newest && slots[begun[oldest % SLOTS]].is_whole) announce(begun[oldest++ % SLOTS]);
    pthread_mutex_unlock(&order_lock);
}

static void on_rows(AVCodecContext *codec, const AVFrame *frame, int offsets[8], int y, int type, int rows) {
    if (y + rows >= codec->height && slot_at(frame->data[0]) >= 0) finish(slot_at(frame->data[0]));
}

// Has a picture that needs no conversion decoded straight into a slot.
static int get_buffer(AVCodecContext *codec, AVFrame *frame, int flags) {
    int is_plain = frame->format == AV_PIX_FMT_YUV420P && !codec->has_b_frames && frame->width % 64 == 0 &&
                   frame->width == codec->width && frame->height == codec->height;
    if (!is_plain) return avcodec_default_get_buffer2(codec, frame, flags);
    int slot = take_slot();
    av_image_fill_arrays(frame->data, frame->linesize, samples_of(slot), frame->format, frame->width,
                         frame->height, 1);
    frame->buf[0] = av_buffer_create(samples_of(slot), SLOT_BYTES - HEAD_BYTES, free_slot, NULL, 0);
    slots[slot].pts = frame->pts;
    slots[slot].width = frame->width;
    slots[slot].height = frame->height;
    slots[slot].is_key = frame->key_frame;
    pthread_mutex_lock(&order_lock);
    begun[newest++ % SLOTS] = slot;
    pthread_mutex_unlock(&order_lock);
    return 0;
}

static void convert(const AVFrame *frame) {
    static struct SwsContext *scaler;
    int slot = take_slot(), width = frame->width, height = frame->height, strides[4];
    uint8_t *planes[4];
    scaler = sws_getCachedContext(scaler, width, height, frame->format, width, height, AV_PIX_FMT_YUV420P,
                                  SWS_BICUBIC, NULL, NULL, NULL);
    av_image_fill_arrays(planes, strides, samples_of(slot), AV_PIX_FMT_YUV420P, width, height, 1);
    sws_scale(scaler, (const uint8_t **)frame->data, frame->linesize, 0, height, planes, strides);
    slots[slot] = (struct slot){0, 1, 0, frame->best_effort_timestamp, width, height, frame->key_frame};
    announce(slot);
}

static int count_lent(void) {
    int count = 0;
    for (int slot = 0; slot < SLOTS; slot++) count += *is_lent(slot) && slots[slot].is_told;
    return count;
}

// A packet that is null ends the stream.
static void *decode_pictures(void *unused) {
    AVFrame *frame = av_frame_alloc();
    for (int has_ended = 0; !has_ended;) {
        pthread_mutex_lock(&queue_lock);
        while (taken == queued) pthread_cond_wait(&queue_changed, &queue_lock);
        AVPacket *packet = queue[taken++ % QUEUE];
        pthread_cond_broadcast(&queue_changed);
        pthread_mutex_unlock(&queue_lock);
        while (count_lent() > MAX_LENT) usleep(1000);
        has_ended = !packet;
        avcodec_send_packet(pictures, packet);
        av_packet_free(&packet);
        while (!avcodec_receive_frame(pictures, frame)) {
            int slot = slot_at(frame->data[0]);
            slot < 0 ? convert(frame) : finish(slot);
        }
    }
    return NULL;
}

static void enqueue(AVPacket *packet) {
    pthread_mutex_lock(&queue_lock);
    while (queued - taken == QUEUE) pthread_cond_wait(&queue_changed, &queue_lock);
    queue[queued++ % QUEUE] = packet;
    pthread_cond_broadcast(&queue_changed);
    pthread_mutex_unlock(&queue_lock);
}

static void decode_sound(AVCodecContext *codec, const AVPacket *packet) {
    static SwrContext *resampler;
    static float samples[16384][2];
    AVFrame *frame = av_frame_alloc();
    avcodec_send_packet(codec, packet);
    while (!avcodec_receive_frame(codec, frame)) {
        if (!resampler) {
            swr_alloc_set_opts2(&resampler, &(AVChannelLayout)AV_CHANNEL_LAYOUT_STEREO, AV_SAMPLE_FMT_FLT,
                                48000, &frame->ch_layout, frame->format, frame->sample_rate, 0, NULL);
            if (swr_init(resampler)) _exit(1);
        }
        uint8_t *to = (uint8_t *)samples;
        int count = swr_convert(resampler, &to, 16384, (const uint8_t **)frame->extended_data, frame->nb_samples);
        if (count > 0 && frame->pts != AV_NOPTS_VALUE) emit(1, frame->pts, samples, count * sizeof *samples);
    }
    av_frame_free(&frame);
}

// From here on it can open no file and no socket.
static void confine(void) {
    static const int allowed[] = {
        SYS_read,  SYS_write,   SYS_futex,  SYS_mmap,       SYS_munmap,          SYS_mremap,
        SYS_brk,   SYS_madvise, SYS_rseq,   SYS_mprotect,   SYS_set_robust_list, SYS_rt_sigprocmask,
        SYS_clone, SYS_clone3,  SYS_exit,   SYS_exit_group, SYS_rt_sigaction,    SYS_clock_nanosleep,
    };
    enum { COUNT = sizeof allowed / sizeof *allowed };
    struct sock_filter rules[COUNT + 3] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr))};
    for (int nth = 0; nth < COUNT; nth++)
        rules[1 + nth] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ, allowed[nth], COUNT - nth, 0);
    rules[COUNT + 1] = (struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM);
    rules[COUNT + 2] = (struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
    struct sock_fprog program = {COUNT + 3, rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) _exit(1);
}

static AVCodecContext *open_decoder(const AVStream *stream, int threads) {
    const AVCodec *kind = avcodec_find_decoder(stream->codecpar->codec_id);
    AVCodecContext *codec = avcodec_alloc_context3(kind);
    avcodec_parameters_to_context(codec, stream->codecpar);
    codec->thread_count = threads;
    if (codec->codec_type == AVMEDIA_TYPE_VIDEO) {
        codec->max_pixels = 34000000;
        codec->get_buffer2 = get_buffer;
        codec->draw_horiz_band = kind->id == AV_CODEC_ID_H264 ? on_rows : NULL;
#if LIBAVCODEC_VERSION_MAJOR < 60
        codec->thread_safe_callbacks = 1;
#endif
    }
    if (avcodec_open2(codec, kind, NULL)) _exit(1);
    return codec;
}

static void open_output(int has_sound) {
    avformat_alloc_output_context2(&output, NULL, "nut", NULL);
    AVStream *track = avformat_new_stream(output, NULL);
    track->time_base = (AVRational){1, 90000};
    *track->codecpar = (AVCodecParameters){AVMEDIA_TYPE_VIDEO, AV_CODEC_ID_RAWVIDEO, MKTAG('I', '4', '2', '0'),
                                           .width = 2, .height = 2, .sample_aspect_ratio = {1, 1}};
    if (has_sound) {
        track = avformat_new_stream(output, NULL);
        *track->codecpar = (AVCodecParameters){AVMEDIA_TYPE_AUDIO, AV_CODEC_ID_PCM_F32LE, .sample_rate = 48000,
                                               .ch_layout = AV_CHANNEL_LAYOUT_STEREO};
    }
    AVDictionary *options = NULL;
    av_dict_set(&options, "write_index", "0", 0);
    if (avio_open(&output->pb, "pipe:1", AVIO_FLAG_WRITE) || avformat_write_header(output, &options) < 0) _exit(1);
    avio_flush(output->pb);
    fputs("[info] Stream #0:0: Video: \n[info] Stream mapping:\n", stderr);
}

int main(int argc, char **argv) {
    size_t len = (size_t)SLOTS * SLOT_BYTES;
    if (argc != 3 || ftruncate(3, len)) return 2;
    memory = mmap(NULL, len, PROT_READ | PROT_WRITE, MAP_SHARED, 3, 0);
    if (memory == MAP_FAILED) return 2;
    confine();
    AVFormatContext *input = avformat_alloc_context();
    // Matroska's packets are whole, so no parser need hold one back.
    input->flags |= strcmp(argv[1], "matroska") ? 0 : AVFMT_FLAG_NOPARSE | AVFMT_FLAG_NOFILLIN;
    if (avformat_open_input(&input, "pipe:0", av_find_input_format(argv[1]), NULL) || !input->nb_streams) return 1;
    tick = input->streams[0]->time_base;
    pictures = open_decoder(input->streams[0], atoi(argv[2]));
    AVCodecContext *sound = input->nb_streams > 1 ? open_decoder(input->streams[1], 1) : NULL;
    open_output(sound != NULL);
    pthread_t thread;
    pthread_create(&thread, NULL, decode_pictures, NULL);
    for (AVPacket *packet = av_packet_alloc(); !av_read_frame(input, packet); av_packet_unref(packet)) {
        if (packet->stream_index == 0) enqueue(av_packet_clone(packet));
        if (packet->stream_index == 1 && sound) decode_sound(sound, packet);
    }
    enqueue(NULL);
    return pthread_join(thread, NULL);
}
