# A paused replay was called broken or full, or stayed black or soft

Found by an independent test of the player (viewer-5, viewer-6, viewer-7, viewer-8).

**How it showed.** After an outage a paused page said for good that the device is broken, or that the recording cannot be played just now. After its canvas had been restored it stayed black. After quick steps it stayed soft.

**Cause.** Each of these states was left only when a new frame or unit came, and in a pause none does. For the soft picture, the ordinary decoding of the same frame finished after that of the still, and replaced it.

**Fix.** A picture counts as drawn while the canvas shows the frame that is due. A refusal is over once a relay serves the viewer. A restored canvas has its still decoded again. A still drops the pictures that are under way.

**Tests.** `a paused replay is live again after an outage, and stays so`, `a paused picture is drawn again once its canvas is restored`, `a paused picture ends sharp after steps 1 ms apart` and `a_paused_replay_is_no_longer_refused_once_a_relay_serves_it`.
