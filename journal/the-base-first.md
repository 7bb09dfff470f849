# The base first: what it bought, and what it cost

Everything else now gives way to the base: voices, the list of participants, tiles on a shared link, and a second relay's copy. The entries named `bug-` have each cause.
All figures are simulated, on seeds that nothing was tuned on.
