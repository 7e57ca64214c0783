"""Controls daemon/fault_injector.cc through a file that both processes map."""

import ctypes
import mmap


class Control(ctypes.Structure):
    _fields_ = [
        ("is_control_loop_hung", ctypes.c_int32),
        ("is_record_loop_hung", ctypes.c_int32),
        ("is_record_loop_in_allocator", ctypes.c_int32),
        ("is_storage_stalled", ctypes.c_int32),
        ("are_data_writes_stalled", ctypes.c_int32),
        ("stalled_data_write_count", ctypes.c_int32),
        ("writes_per_lost_write", ctypes.c_int32),
        ("is_loss_reported_by_close", ctypes.c_int32),
        ("wall_clock_offset_s", ctypes.c_int32),
        ("event_signal", ctypes.c_int32),
        ("event_name", ctypes.c_char * 64),
    ]

    def signal_at_event(self, signal_number, event_name):
        """Makes the daemon raise the signal, and clear `event_signal`, at a Counters event."""
        self.event_name = event_name.encode()
        self.event_signal = signal_number


def create_control(path):
    with path.open("w+b") as file:
        file.truncate(ctypes.sizeof(Control))
        return Control.from_buffer(mmap.mmap(file.fileno(), 0))
