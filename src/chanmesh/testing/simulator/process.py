"""What the agent's and the leader's drivers share: a local clock, one timer and one step at a time."""

from abc import ABC, abstractmethod

from chanmesh.testing.simulator.scheduler import Scheduler


class Process(ABC):
    def __init__(self, scheduler: Scheduler) -> None:
        self.scheduler = scheduler
        self.generation = 0
        """Grows with each crash. Events of an earlier generation are ignored."""
        self.is_running = False
        self.pause_count = 0
        self.cpu_s = 0.0
        """Measured time in the core and the codec."""
        self.step_count = 0
        self._clock_offset = 0.0
        self._clock_rate = 1.0
        self._is_busy = False
        self._needs_step = False
        self._wake_time: float | None = None
        self._timer_time: float | None = None

    def read_clock(self) -> float:
        return self._clock_offset + self._clock_rate * self.scheduler.now

    def skew_clock(self, rate: float, jump_s: float) -> None:
        """Make the monotonic clock jump forward by `jump_s` and run at `rate` from now on."""
        self._clock_offset = self.read_clock() + jump_s - rate * self.scheduler.now
        self._clock_rate = rate
        self.request_step()

    def pause(self) -> None:
        self.pause_count += 1

    def resume(self) -> None:
        self.pause_count -= 1
        self.request_step()

    def request_step(self) -> None:
        self._needs_step = True
        if not self._is_busy:
            self._is_busy = True
            self.scheduler.call_soon(self._run_step, self.generation)

    @abstractmethod
    def _step(self) -> None:
        """Step the core, and arrange a call of `_run_step` for when the output has been carried out."""

    def _run_step(self, generation: int) -> None:
        if generation != self.generation:
            return
        if self._needs_step and self.is_running and not self.pause_count:
            self._needs_step = False
            self.step_count += 1
            self._step()
        else:
            self._is_busy = False

    def _halt(self) -> None:
        self.generation += 1
        self.is_running = self._is_busy = False
        self._wake_time = None

    def _set_timer(self, wake_at: float | None) -> None:
        """Replace the timer. A later deadline reuses the scheduled event."""
        if wake_at is None:
            self._wake_time = None
            return
        time = self._wake_time = (wake_at - self._clock_offset) / self._clock_rate
        if self._timer_time is None or time < self._timer_time:
            self._timer_time = time
            self.scheduler.call_at(time, self._fire_timer, time)

    def _fire_timer(self, time: float) -> None:
        if time != self._timer_time:
            return
        self._timer_time = None
        if self._wake_time is None:
            return
        if self._wake_time <= self.scheduler.now:
            self._wake_time = None
            self.request_step()
        else:
            self._timer_time = self._wake_time
            self.scheduler.call_at(self._wake_time, self._fire_timer, self._wake_time)
